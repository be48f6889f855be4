# Baseline

The first whole version is commit `2ca52ec`. Later versions are measured against it.

`galemeet bench scenarios/school-hour.yaml`, seed 2, scale 1: real processes on 12 reserved vCPUs of a 32-vCPU AMD EPYC (family 26) VM shared with other work, without the scenario's pinning. One run. It passed.

| Figure | Value | Criterion |
|---|---|---|
| Safety violations | 0 | 0 |
| Smooth sessions | 1,067 of 1,068 | 99% |
| Smooth share of the worst cohort | 98.9% | 95% |
| Enhancement ratio | 0.999 | 0.9 |
| Refused sessions | 0 | 0 |
| Join to first frame, p50 / p99 | 424 / 1,104 ms | p99 1,500 |
| Join acknowledgement, p50 / p99 | 215 / 719 ms | |
| Downshifts within 2 s (p50, longest) | 174 of 174 (403, 1,303 ms) | all |
| Upshifts within 2 s | 97.0% of 168 | 90% |
| Roster convergence | 855 ms | 5,000 |
| Keyframes of one publisher in 10 s | 13 | 21 |
| Speaker switch, p99 | 600 ms | 1,500 |
| Fault freeze of 208 viewers, p50 / p99 / longest | 671 / 1,171 / 1,538 ms | p99 1,500; longest 3,000 |
| Picture delay, p50 / p99 | 54 / 145 ms | |
| Peak smooth viewers | 1,001 | |
| CPU of forwarders / control plane | 2.07 / 1.54 cores | |
| Memory of forwarders / control plane | 626 / 761 MB | |

At this scale the scenario's nine server cores give 111 smooth viewers per core; that is the offered load, not the capacity. `docs/performance.md` compares capacities.

The commit two minutes before it, `f94ad5f`, failed the same scenario. One roster stayed outdated for 9.4 s because the generator's dropped acknowledgement also dropped the delta in the same message. Three tutoring sessions waited 8 to 18 s for a picture that was stuck in the Go client's uplink queue. The baseline fixes only the first; its run did not meet the second.
