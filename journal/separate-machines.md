# Runs on separate machines

All figures are from real machines: AMD EPYC virtual machines with 2 to 8 vCPUs on shared hosts, connected by user-space tunnels with an MTU of 1,500. The tunnels use the machines' own cores. One machine received 80,000 datagrams per second from another without loss, and lost some at 120,000, so a generator machine got about 220 full-media viewers. The clusters were set up with `galemeet init`, driven by `generate-load` and judged by `check`, with the store's log and a clock tolerance of 60 ms.

## Why not one machine

A join costs about 2.5 ms of CPU in the gateways and as much in the generator, before the DTLS handshake. The storm peaks at 4,100 joins per second beside 2,400 lease holders. That is an estimated 40 cores or more, so `join-storm.yaml` was not run at full size on the 32-core machine.

## Faults

`scenarios/separate-machines/machine-faults.yaml`: 12 server machines in three zones, about 7,700 sessions in 270 s, 350 of them with full media at a time.

| Time | Fault |
|---|---|
| 21 s | The leader's machine, which also holds a voter of each zone, loses power and its unsynced writes for 5 s |
| 41, 56, 71 s | One-way partitions: a forwarder's outbound, one controller machine's outbound, another's inbound |
| 89 to 103 s | A third of the wall clocks are 20 minutes ahead and a third are 20 minutes behind |
| 113, 131 s | All store disks at 200 operations per second, then one at 20 |
| 151 s | Every server loses power at once, for 5 s |
| 186 s | A controller machine is destroyed, and replaced with an empty disk after about 30 s |

| Run | Violations | Evicted | Longest roster convergence |
|---|---|---|---|
| Seed 21 | 2 | 2 | 1.5 s |
| Seed 22, after the first fix below | 0 | 0 | 1.6 s |

Media was back within 9 s of the restart of all servers, at p99. That long outage exposed two defects of the client's session renewal, which no single fault lasts long enough to reach:

1. The abandoned join waited in another gateway, was applied after the renewed one, and evicted it. Renewed session IDs are now ordered.
2. A request that was queued before the renewal had a lower ID than the renewed join, and was refused as outdated for ever (2 sessions of seed 22). The join's ID no longer counts. A unit test covers this; the run was not repeated. The checker did not report it, because it has no deadline for a change.

Unexplained: four times in the second run, one gateway machine dropped its 100 to 200 connections at once. The clients resumed.

## Join storm

`join-storm.yaml`, unchanged, at commit 54604b0 on 126 machines with 20 to 60 ms between zones, passed. It admitted 182,106 sessions with no violation. The acknowledgement took 249 ms at p50 and 695 ms at p99, and the first frame 411 and 1,048 ms. This is one run.

## Full scale

`scenarios/separate-machines/full-scale.yaml`: 185,125 sessions, 5,153 of them with full media. There were 2,400 forwarders on 36 machines, 36 gateways, 18 zone controllers and 5 global controllers on machines of their own, 5 machines for the overflow zone, and 24 to 32 generators. The egress limit is 170 Mbit/s, so that one zone fills. The overflow zone's machines were already running; its processes started 30 s after the request. The leader lost power at the peak. Later four forwarder machines with 22,400 to 22,700 participants lost power, 0.4 s apart.

| | Run 1 | Run 2 | Run 3 (54604b0) |
|---|---|---|---|
| Generator delay, p99 | 12.7 ms: invalid | 5.7 ms | 3.4 ms |
| Violations | 324 | 275 | 0 |
| Not admitted within 5 s | 0 | 44 | 0 |
| First frame p99, outside the leader's loss | 1,348 ms | 1,372 ms | 1,106 ms |
| First frame p99, all joins | 1,547 ms | 1,613 ms | 2,152 ms |
| Smooth full-media viewers | 86.5% | 94.1% | 98.5% |
| Re-homed: first picture at p50, p99 | 1.6, 5.2 s | 1.3, 3.2 s | 1.3, 2.8 s |
| Overflow activation | 32.9 s | 32.3 s | 31.5 s |
| Meetings moved; small meetings split | 1,658; 6.3% | 1,539; 6.3% | 1,532; 6.8% |

"Outside" omits the joins from 2 s before the leader's loss until 5 s after it. Run 3 misses the target of 99% smooth, and the scenario's bounds on all joins and on split meetings. At the peak it used 86 cores in forwarders, 25 in gateways, 7 in controllers and 67 in generators, besides about 105 for tunnels and the kernel.

- **Run 1.** Five violations were the recorder's: its last read took over a second, so newer changes were recorded first. The other 319 were freezes on forwarders with a high nominal load. Three of the four worst sessions examined were on one generator, and the fourth on another. Both also held an assembly, whose clients searched their rosters linearly, and the one whose counters were read had dropped packets in its tunnel. The search and the division of meetings were fixed.
- **Run 2.** The host took 4.5 of one generator's 8 vCPUs. That generator had 229 of the 303 viewers that were not smooth; the violations were not attributed one by one. It was left out of run 3. The validity check pools all generators, so it did not notice.
- **Run 3.** Of the 76 viewers that were not smooth, 57 had started on one forwarder machine, from which the host took up to 1.3 vCPUs. None had been on a machine that lost power.

Placement has since been changed to spill earlier and to pause optional moves during a storm. That was not measured here; `placement-policy.md` has it in simulation.

### The slowest requests of run 3

| | Count | Median time to the acknowledgement, and after it | Who |
|---|---|---|---|
| Slowest 1% of joins | 1,538 | 832 ms, 378 ms | 88% on mobile links, with a median round trip of 84 ms; 32% in assemblies |
| Slowest 0.1% | 153 | 1,121 ms, 457 ms | 73% on mobile links; 36% in assemblies |

Four round trips precede the acknowledgement, and one lost segment adds a retransmission timeout of about 290 ms. An assembly's snapshot has up to 150 segments, so on a link with 1% loss it usually pays one. The next step would be to send the answer before the snapshot.

Half of the re-homed participants went to the overflow zone, whose 400 forwarders share four machines. Their first picture took 1.6 s at p50, against 0.9 to 1.2 s in home zones. The answer alone took 0.85 s at p50.

### Scale

| Size | Sessions | Peak joins per second | Smooth full-media viewers | First frame p50, p99 outside faults |
|---|---|---|---|---|
| 1/16, no delay between zones; invalid at 19.7 ms | 11,501 | 230 | 241 of 257 | 399, 1,076 ms |
| 1/4, no faults injected | 45,114 | about 900 | 1,139 of 1,247 | 421, 1,072 ms |
| 1 | 185,125 | 3,620 | 5,077 of 5,153 | 450, 1,106 ms |

These are offered loads, not capacities. Latency is flat. The only cost found to grow faster than the load was the client's roster search. At 1/4, the four failing sessions examined were on one machine and froze at the same instants.

### One eighth, after the later fixes

One run at commit 438e553, with `--scale 0.125`, seed 31 and 50 forwarders per zone, on 42 machines with 151 vCPUs and 20 to 60 ms between zones. Full size was not repeated. There were 22,610 sessions, 615 of them with full media, and one assembly of 1,327; the peak was 489 joins per second. The leader lost power at 47.2 s. At 124.2 s two machines did, each with 13 of its zone's 50 forwarders. The overflow zone's one machine was already running, and its processes started 30 s after the request.

| Figure | Value |
|---|---|
| Generator delay, p99 | 3.9 ms |
| Violations; not admitted within 5 s | 0; 0 |
| First frame p50, p99, outside the leader's loss | 406, 991 ms |
| First frame p99, all joins | 1,252 ms |
| Acknowledgement p99, outside the leader's loss; all joins | 621 ms; 1,017 ms |
| Smooth full-media viewers | 615 of 615 |
| 2,323 re-homed: first picture at p50, p99, of the 2,255 who watch somebody | 1.2, 2.0 s |
| Fault freeze of 84 full-media viewers: p50, longest | 747, 1,300 ms |
| Overflow activation | 31.4 s |
| Meetings moved; small meetings split | 57; 0.7% |

The run fails one bound: 900 ms for the acknowledgement of all joins. Of the 226 slowest acknowledgements, 219 are around the leader's loss. Three machines exceeded half of their CPU, with at most 62% over 5 s; the hosts measured up to 75%.

| Outside the leader's loss | Count | Median time to the acknowledgement, and after it | Who |
|---|---|---|---|
| Slowest 1% of joins | 187 | 756 ms, 382 ms | 91% on mobile links; 7% in the assembly |
| Slowest 0.1% | 18 | 934 ms, 568 ms | 15 on mobile links; 1 in the assembly |

With the [answer before the snapshot](join-cost.md#the-answer-before-the-snapshot), the assembly has about its share of the slowest joins: 7%, for 6% of the sessions. This assembly was smaller than the typical one of run 3. Mobile links have 9% of the sessions.

## 10,000 durable joins per second

`durable-joins.yaml` with 18 gateways, 36 forwarders and three store members admitted all 180,253 sessions without a violation, but missed its bound of 100 ms.

| Run | Acknowledgement p50, p99 |
|---|---|
| 1 | 394, 1,062 ms |
| 2 | 208, 987 ms |

In run 2 the gateways used 25.5 cores and 35 KB per participant, the store 5.5 cores and 1.4 KB per participant and member, and the forwarders 5.1 cores. One gateway's commits took 161 ms of a mean join of 170 ms. The bottleneck is etcd's one apply goroutine, which was 85% busy on the leader: 38% of that evaluates guards and 34% writes keys. Next ideas: fewer guards and keys per commit, a longer group interval under load, or a second store for rosters.

[Later runs](join-cost.md) reached 147 ms at p99.

## Summary of the runs

These are from AMD EPYC virtual machines with 2 to 8 vCPUs, connected by user-space tunnels, with 20 to 60 ms between zones in the first two rows.

| Scenario | Machines | Result |
|---|---|---|
| `join-storm.yaml` | 126 | Passes: 182,106 joins, first frame 1,048 ms at p99 |
| `separate-machines/full-scale.yaml` | 131 | Best of three runs: 185,125 joins, no violation or refusal, first frame 1,106 ms at p99 outside the leader's loss, overflow in 31.5 s, 22,698 participants re-homed in 2.8 s at p99. It fails on smooth viewers (98.5%), on the latency of all joins and on split meetings |
| `separate-machines/machine-faults.yaml` | 14 | Passes with power loss, one-way partitions, clock jumps, slow disks and a replaced machine |
| `durable-joins.yaml` | 32 | Admits 10,000 joins per second, but fails on latency: 147 ms at p99 |

`join-storm.yaml` and `durable-joins.yaml` need more than 32 cores at full size.

## The school hour on top of 320,000 participants

**The question that one machine cannot answer:** do 2,400 forwarders, the shards and the one global leader keep the promises and a first frame within 1.5 s, when 180,000 joins arrive on top of 320,000 connected participants, and two leaders lose power at the peak? `closure-day-twentieth.yaml` saturates 32 cores with 50,000 participants, a tenth of this load, so the servers' own limits are hidden behind the machine's. The simulator has no CPU limit for gateways, no TLS and no fault of a shard. The runs above had nobody present before the storm, no shards and an earlier failover protocol.

The plan is a rehearsal of the scripts on one machine, a tenth on a small cluster to measure CPU and memory per participant, and then the full size.

`full-scale.yaml` now has the 320,000, the roster traffic of `school-day.yaml`, four shards and the power loss of a shard's leader. The egress limit grows with the participants, from 170 to 460 Mbit/s, so z1 fills as before. No bound is looser, but a percentile over all joins now includes the 320,000 calm ones, so the storm's own percentiles are reported too. In simulation, 320,000 arrivals within 200 s start the overflow zone before the storm; the scenario spreads them over 250 s.
