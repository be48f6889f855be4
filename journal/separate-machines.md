# Runs on separate machines

The latest runs are [the school hour on top of 320,000 participants](#the-school-hour-on-top-of-320000-participants). The sections before it are of the first version, whose `full-scale.yaml` had nobody present before the storm.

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

## Summary of the first version's runs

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

### Method

The cluster file comes from `galemeet init`, with shards and PostgreSQL, followed by `bootstrap` and `shard add`. Each forwarder is a process with one event loop, and up to 58 share a machine. Home zones are 20 to 60 ms apart, and the overflow zone 40 to 60 ms. The MTU is 1,500. The machines allow 20,000 open files per process, so a gateway holds at most 16,668 connections.

- **The overflow zone's** machines are already running. They follow the zone's state in the store, and start their processes 45 s after the request. `overflow.sh` and SSH are not exercised.
- **A power loss** is SIGSTOP at the scheduled time, so that peers get no reset. A few seconds later the machine's processes are killed and its unsynced writes dropped.
- **Steal time** is the time in which a machine's host withheld a runnable vCPU, from `/proc/stat` every 2 s. The hosts are shared with other tenants.

### A hundredth, on one machine

Real processes on 8 cores, without delay between zones, with the first 250 s compressed to 50 s and no assembly. It passed at f9d87e1a: 4,851 sessions, no violation, first frame 1,077 ms at p99, 35 of 35 smooth, overflow in 46.3 s.

### Tenth 1: fails

At f9d87e1a, on 52 machines with 162 vCPUs and two shards. The run is valid. All 50,106 sessions were admitted, and the storm's first frame took 1,358 ms at p99. It has **350 violations of check 9, and only 341 of 491 viewers were smooth**.

All 150 others were on one of the five generators. Its host withheld up to 3.9 of its 8 vCPUs, and its tunnel dropped about 10,000 packets between 368 and 374 s. One forwarder machine got 1 of its 3 vCPUs for over a minute, and four of its forwarders were fenced. At the peak, 50 vCPUs were busy and 21 more stolen.

**I concluded that machines at a third of their vCPUs would do, if the 8% with the most steal time in an 8 s probe stayed unused. That was wrong.** A contended host gives a machine about a quarter of its vCPUs, contention moves between hosts within minutes, and the probe predicted it poorly.

### Full 1: invalid

At 808229c8, on 230 machines with 1,593 vCPUs. At the peak 518 vCPUs were busy and 240 more stolen.

| At the peak | Machines | Busy vCPUs | In galemeet | Stolen | Memory at the end |
|---|---|---|---|---|---|
| Forwarders | 78 | 201 | 160 | 118 | 108 GB |
| Generators | 60 | 175 | 109 | 74 | 299 GB |
| Gateways | 53 | 106 | 49 | 30 | 66 GB |
| Shards | 12 | 16 | 8.3 | 7 | 10 GB |
| Zone controllers | 21 | 14 | 3.5 | 6 | 8 GB |
| Global controllers | 5 | 6 | 2.5 | 5 | 6 GB |

One generator was ready 1.2 s too late and ran none of its 8,639 sessions. Two collapsed on a quarter of their vCPUs, with delays of 1.7 and 16 s at p99, and 14 more exceeded 10 ms. The leaders fell silent on time, but were killed only after 20 s, and lost their unsynced writes about 42 s after the fault, as followers.

| Check | Violations | Where |
|---|---|---|
| 1, 4, 5, 7 | 0 | |
| 2 | 12,699 evictions; 46 members removed while their clients counted as connected | All but 28 evictions on the two collapsed generators, whose clients were away for longer than `member_timeout`. The 28 are on a third that stalled |
| 3 | 27,049 late rosters and chat messages | All but 11 on seven generators that stalled |
| 6 | 3,532 reports of duplicates, and 15% repair on clean uplinks | The duplicates are on five of those, mostly 7 to 10 s after their tunnels had dropped packets |
| 8 | 12,621 joins without an answer in 5 s | All but 4 on five of those |
| 9 | 17,820 | Generators and forwarders with steal time |

The duplicates came from many forwarders at once, and never to a generator that had not stalled. Neither stopping a local generator for up to 3 s nor simulated links with 4 s of delay and 30% loss reproduced one. The tunnels are the suspect, and later runs send numbered datagrams to test that.

The 43 generators within 10 ms had 366,782 sessions. Two were admitted after more than 5 s. The storm's first frame took 1,813 ms at p99, and only 1,657 of 3,822 viewers were smooth. Overflow took 46.2 s. Those sessions show two defects of the product, in which one bad machine harmed far more than its own members.

**A fenced forwarder attracted the next failover.** It registers again at once, and is then the emptiest of its zone. Four machines with 30 to 50 forwarders each had 532 fences, in three or four waves each. They had 774 of the storm's slowest 1,313 joins. Two of them took 49% of the members of the three machines that lost power, and 160 of the 167 slowest recoveries were on one. The first picture after that loss took 10.5 s at p99.

| Option | Assessment |
|---|---|
| Quarantine, as after a failed path | Not built: it removes capacity that a full fleet needs after a pause |
| The leader remembers fenced names | Not built: it cannot tell a stalled process from a restarted one, and forgets at an election |
| **The process reports its recent fences when it registers. The leader prefers other forwarders for 30 s, doubling up to 8 min, if they have ample capacity** | Built. Repeated starvation doubles in the same way; it was always 30 s. After the runs, the avoidance was made to end when the capacity stops being ample, because it could otherwise hold up a drain |

**A lossy machine got healthy gateways demoted.** A gateway was demoted if it did not reach two forwarders that others reached. While one machine with 37 forwarders stalled and dropped packets, that happened to 8 gateways at 229 s and 11 at 274 s, and 44,000 and 66,000 clients resumed their sessions. A rack with a bad switch would do the same.

| Option | Assessment |
|---|---|
| Tolerate a share of the fleet | Not built: a report has at most 32 paths, so a rack and a whole zone look equal |
| Count addresses instead of forwarders | Not built: a real rack has 40 to 80 addresses |
| **Also probe one forwarder without failures in each affected zone. A gateway that reaches it is not demoted for that zone** | Built. Only the meetings on the failed paths get other owners |

The generator had a defect too. Machines without steal time stalled once for up to 0.8 s, with a burst of CPU time. I take that for a garbage collection: a dedicated socket allocates each datagram, and the reserved heap ignored that. It became four times as large, and six times after tenth 2, whose workers each collected once at about 400 s, for up to 345 ms.

**The next question:** do these changes confine a bad machine's harm to its own members, and does the hour pass where the hosts give the machines their vCPUs? A tenth with twice the vCPUs tests the scripts and the generator first. The full size then gets about 2,000 vCPUs, the most that can be borrowed.

A second rehearsal on one machine, beside other tests, was invalid at 19.5 ms and met every bound. In it, a forwarder that was paused for 2 s got no meeting for about 30 s.

### Tenth 2: one freeze from a pass

With both changes, on 64 machines with 327 vCPUs. Each zone had three gateways, whose machines also ran its zone controllers. The run is valid. It **fails only on 5 violations of check 9**, which are one freeze of about 0.2 s in one class. At that moment the host withheld 4.7 of the generator's 8 vCPUs, and pictures were up to 550 ms late. No forwarder was fenced and no gateway demoted outside the faults, so the run does not measure the two changes.

The leaders' loss is now the largest cause of slow joins: 122 of the storm's slowest 182 started within 1.5 s of it. The new term starts about 1 s after the silence, and a join that was in flight completes 1.2 to 1.5 s after its start. Of the slowest 1%, 38% were on mobile links, which have a tenth of the sessions. The election was not changed, because a shorter timeout would depose leaders on these hosts. Of the slowest 33 recoveries, 27 were in the assembly and 20 on mobile links; they took 1.2 s, against 0.84 s at p50.

### Full 2: invalid

At 1feccaa3, on 256 machines with 2,010 vCPUs. The first attempt never began: distributing the start time took longer than its lead. The remaining machine time allowed only a shorter run, so **the 320,000 arrived within 100 s instead of 250 s**, and all later times were 150 s earlier. The overflow zone therefore started cold at 18 s, and not in the storm. At the peak 600 vCPUs were busy and 418 more stolen; 16 of the 95 generators exceeded 10 ms, the worst with 148 ms.

- **No acknowledged write was lost or wrong.** Checks 1, 4, 5 and 7 have no violation, and check 2 only evictions.
- **The duplicates are the network's.** Check 6 reported 1,133, on two generators. On exactly those two, the numbered datagrams arrived out of order, by 3 to 40 s, and none arrived twice. A packet that is older than SRTP's window of 128 counts as a replay, so the check's message "sent twice" overstates.
- **No forwarder machine had more than one mass fence**, and none took over 8% of the re-homed members, against 26% in full 1. No verdict demoted more than two gateways, against 11. The hosts differed too, so this is no controlled comparison, and the two changes were measured only together.
- **A third cascade appeared**, [of reconnections](bugs/reconnection-cascade.md), and caused most of the late joins, the late rosters and the evictions. The slowest 1% of the joins took 22.5 s at the median, and most started between 202 and 209 s. The loss of the forwarders at 235 s fell into its end.

### Results

Real machines: AMD EPYC VMs on shared hosts, connected by user-space tunnels. One run each, seed 31. Full 1 counts only the 43 generators within 10 ms, except in the first four rows; that selection flatters it.

| | Target | Tenth 1 | Full 1 | Tenth 2 | Full 2 |
|---|---|---|---|---|---|
| Valid | | Yes | No | Yes | No |
| Safety violations | 0 | 350 | 73,768 | 5 | 96,201 |
| Sessions that ran | | 50,106 | 498,636 | 50,106 | 507,275 |
| Overflow activation | 60 s | 46.7 s | 46.2 s | 46.2 s | 46.4 s |
| Not admitted within 5 s; never | 0 | 0; 0 | 2; 0 | 0; 0 | 3,267; 6 |
| Evicted | 0 | 0 | 0 | 0 | 3,932 |
| The storm's first frame, p50 | | 517 ms | 558 ms | 514 ms | 657 ms |
| The same, p99 | 1.5 s | 1,358 ms | 1,813 ms | 1,297 ms | 15.3 s |
| The storm's acknowledgement, p99 | 0.9 s | 972 ms | 1,145 ms | 974 ms | 11.8 s |
| Smooth full-media viewers | 99% | 69.5% | 43.4% | 100% | 65.6% |
| Members of the lost machines | | 3,376 | 21,367 in all | 3,372 | 22,749 |
| Their first picture, p50, p90, p99 | | 1.2, 3.6, 7.4 s | 1.4, 7.9, 10.5 s | 0.8, 1.0, 1.2 s | 1.2, 1.9, 9.4 s |

Full 2's last row is from its 79 generators within 10 ms. The scenario's bound of 900 ms covers all joins, and both tenths meet it, with 822 and 855 ms. The storm alone does not.

**The full hour has no valid run, and does not pass.** The control plane was not the limit: in full 2's peak the five global controllers used 2.9 cores and the twelve shard members 9.0. The bottleneck is the 520 to 600 busy vCPUs of forwarders, gateways, generators and tunnels, on hosts that give a contended machine about a quarter of its vCPUs. At most 2,048 could be borrowed. Three approaches were measured: leaving the machines with the most steal time unused, confining a bad machine's harm, and twice the vCPUs per session, which nearly passes at a tenth and would need 3,300 at full size. The next steps are dedicated hosts, zone controllers on their own machines, and a bound on reconnections.

**`closure-day.yaml` was not run.** The hour did not pass, and the closure day has twice the participants and 2.7 times the peak of joins. By these measurements it would keep at least 1,100 vCPUs busy, which needs over 4,000 on such hosts. The four runs took 960 core-hours.
