# The two largest scenarios on one machine

Figures are from real processes on a 32-vCPU AMD EPYC VM with AVX-512, shared with other work at idle priority. Each row is one run on the scenario's own seed, which was also used for tuning.

## Problem

`provider-collapse.yaml` and `forwarder-crash-20k.yaml` had run only at scales 0.5 and 0.35, because the generator fell behind. Once it did not ([load-generator.md](load-generator.md)), the servers' limits appeared.

## Provider collapse, 10,958 viewers

| Version | Generator delay | Result |
|---|---|---|
| First valid run | 2.9 ms | Every criterion of the shared link holds. The 2 control cores are saturated by 550 joins/s: 1,039 joins get no answer in 5 s, and 92% of the sessions are smooth |
| `f4d8b42`: a congested gateway sends fewer heartbeats, deltas and commit groups | 2.5 ms | **Passes**: 99.99% smooth, utilization 88%, throughput variation 0.039, recovery in 3.5 s |

The control cores are still full during the joins, and the slowest takes 3.9 of the permitted 5 s.

## Forwarder crash

Cores are those of the forwarders, the control nodes and the harness. Rows with fewer than 32 cores are shorter copies with fewer successors. Other parts of the product also changed between rows.

| Viewers | Cores | Change | Smooth | Freeze p99 | Other findings |
|---|---|---|---|---|---|
| 10,109 | 7, 2, 8 | | 0.6% | 4.5 s | 14% refused. Two successors lose their leases, with every handshake runnable at once |
| 10,109 | 7, 2, 8 | DTLS without the library, removed since | 32% | 3.2 s | Invalid. 1.7% refused |
| 11,243 | 9, 2, 11 | pion, 3 handshake steps per round | 92% | 5.9 s | Early viewers take the CPU from the remaining handshakes. 927 base-layer freezes, 0.4% refused |
| 10,549 | 9, 2, 11 | Up to 24 steps, publishers first | 99.4% | 4.0 s | One successor loses its lease, with 54 loops on 9 cores |
| 10,549 | 9, 2, 11 | Successors divide the cores: 2 loops each | 99.3% | 3.8 s | 7.2 cores after the failover, in place of 8.2 |
| **12,187** | 13, 3, 16 | Up to 16 steps; `--scale 0.6` | 100% | **2.4 s** | Valid, no violation. Only the viewer count fails |
| 20,573 | 13, 3, 16 | `4c8faff`, full size | 96.9% | 5.1 s | Invalid at 10.9 ms. 3% refused, 977 base-layer freezes |

Three approaches to the handshakes were compared on one binary, with 4,810 viewers on 4 forwarder cores. The time is from the p99 of the answers to the p99 of the first media.

| Variant | Time | Freeze p99 | Cores afterwards |
|---|---|---|---|
| 3 steps per round | 2.4 s | 2.9 s | 3.7 |
| One loop per successor | 2.1 s | 2.9 s | 3.2 |
| Steps that grow with the waiting sessions | 1.2 s | 2.3 s | 3.6 |
| The same, and only base layers while handshakes wait | 1.4 s | 2.3 s | 3.5 |

Withholding layers was expected to gain most. It gained nothing and was not kept.

### Why the full size fails

| Limit | Measurement |
|---|---|
| The forwarder's CPU | It carries 20,000 viewers and 3.05 million packets/s in 12.4 of 13 cores. It has no room for the last seconds of 800 handshakes/s, and the first base-layer freezes are at that time |
| The gateways in the failover | About 0.4 ms per member, beside 1.6 cores for 20,000 idle members. The answers arrive after 2.1 s at the median and 4.2 s at p99 |
| The handshakes | 20,000 of them at 0.55 ms or more are about a second of all forwarder cores, which the returning media also needs |

The next ideas are to make an idle member cheaper on the gateway, and to answer a re-homing without parsing and writing a full SDP.

## Runs of earlier versions

Real processes on one 32-vCPU AMD EPYC VM, on the first version unless a commit is named.

| Scenario | Viewers | Result |
|---|---|---|
| `provider-collapse.yaml`, seed 714, two runs | 11,000 | Both valid, and both **fail**: on 3 base-layer freezes, and on 4.3% refused while the host withheld a fifth of the CPU time |
| `provider-collapse.yaml --scale 0.3`, seed 9008 | 3,077 | Passes |
| `forwarder-crash-20k.yaml --scale 0.7`, seeds 713, 9004, 9014 | 13,400 to 14,400 on one forwarder | No violation; fault freeze p99 1.14, 1.02 and 0.91 s. Only the viewer count fails. Two further runs were invalid, and refused 5 to 6% |
| `forwarder-crash-20k.yaml`, seed 27010841, two runs of 3e72558 | 16,800 at 11.5 to 11.7 of 13 cores, and 18,600 at the crash | **Fails**: 16% refused, 0 and 1 base-layer freezes. Fault freeze p99 1.35 and 1.10 s. A third run was invalid |
| `first-frame-crash-20k.yaml`, seeds 9002 and 9012 | About 20,000 on one forwarder | First picture after the kill within 1.09 and 0.86 s at p99. **Invalid**: the generator is 130 and 33 ms late |

## Rooflines and costs by workload

These were measured on the first version, with its more lenient benchmark, no admission budget and one audio frame per datagram.

The roofline is a loop that only receives, decrypts, copies, encrypts and sends the scenario's packets: `sudo go test ./internal/loadtest/roofline -run '^$' -bench . -benchtime 1x`. These are medians of 8 simultaneous runs on the idle VM without AVX-512:

| Viewers per core | Lecture | Class |
|---|---|---|
| Roofline on veth | 6,200 | 3,600 |
| Roofline on loopback | 2,650 | 2,100 |
| Largest passing load on loopback, `--scale 6` and `--scale 5.5` | 1,200 | 825, in one of two runs |
| Share (target 70%) | **45%** | **39%** |

A full loop's p99 picture delay is about 75 ms instead of 30. The current version adds up to 20% of padding.

`galemeet bench scenarios/worst-cases/NAME.yaml`, on the idle VM without AVX-512. Cells are medians of three runs, at about 60% of one core. Admission leaves a reserve, so they are costs and no passing loads.

| Workload | Participants per core in use | Participants, resident memory |
|---|---|---|
| For comparison, the meetings and links of `school-hour.yaml` | 1,180; on veth 1,700 | 776, 149 MB |
| `cameras`: its classes with 80% of the cameras on | 990 | 549, 127 MB |
| `pairs`: meetings of 2 | 870 | 500, 176 MB (one run, on a shared VM) |
| `galleries` of 25 tiles | 450 | 260, 96 MB |
| `one-meeting` on 8 loops at 37%, one run | 1,010 | 3,000, 209 MB |

Over TCP, a message of two pictures takes 16 µs, including its receiver (`BenchmarkDownlink`). A viewer with 25 tiles holds under 64 KiB (`TestViewerWithTwentyFiveTilesNeedsLessThan64KiB`). The send path does not allocate, and the longest garbage collection pause sampled is 5 ms.

Re-homing a member and resuming its tile takes 0.5 to 0.6 ms of CPU time in all servers together ([method](failover-cost.md#method)), against 2.2 to 3.6 ms with the first version's new connections. Gateways on 3 cores re-home about 15,000 members per second.
