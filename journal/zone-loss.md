# Leaving a lost zone before its lease expires

## Problem

`node-faults.yaml` passed 2 of 4 valid runs. A killed zone froze its classes for the zone lease, about 5 s, so the median fault freeze was 4.9 s whenever that zone had over half of the faulted viewers. The same scenario cuts another zone off for 3 s, which should move nothing.

To the leader the two faults look alike. So either it waits, or the cut-off zone stops, or both forwarders are in the assignment for a while.

## Options

| Option | Outcome |
|---|---|
| A zone lease of about 1 s | Not built. Every partition of 0.7 s would stop and move a whole zone, for which the other zones have no reserve. With an election and a handshake it would still take about 1.5 s |
| Take a refused TCP connection as proof of death | Not built. A firewall refuses too, so it cannot shorten a lease, and a zone without power refuses nothing |
| Add a successor as soon as the zone is silent | Not built. In a partition, the members on that zone's gateways cannot be told, and each class would be split in two |
| **Add a successor when the zone is silent and a member has lost its media too** | Chosen |

The old forwarder stays in the assignment, as a leaving one that is marked as abandoned, until it confirms its stop or its lease expires. That is the state of a planned move, so promise 2 needs no new argument, and no lease changed. The owner epoch already lets an owner be replaced at any time.

The costs:

- A wrong report during a partition splits that one class until the partition or the zone lease ends. The lease simulation has half of its reconnecting clients report falsely.
- A meeting takes two assignments instead of one.
- A released client reports nothing during its resume. Its class moves at the fence, after about 4.1 s.

The same step serves any fence that waits longer than a node lease, without a report.

## What else was needed

| Step | Why |
|---|---|
| A check of the transport when the WebSocket ends | The report otherwise comes after 1.15 s instead of 0.55 s. It is skipped while a check is unanswered: the extra one gained nothing, and changed the jitter of a reconnection in `TestRFC8867` |
| The gateway that holds a resume passes the report on | The owner, which would act on it, is lost too |
| Gateways announce their zones | Found by pausing a zone instead of killing it. Clients tried each of its gateways, with a timeout of 2 to 8 s, or 5.5 to 16.5 s in a browser |
| A resume names the silent forwarder | Its gateway otherwise waits 2 s for the silent owner before it asks the leader |

## Results

The simulator cannot partition, fail a zone controller or pause the leader. Its variant of `node-faults.yaml` omits those faults, pauses the forwarder that is cut off, and kills the leader with the zone.

| Simulation | Seeds | Passed | Fault freeze p50 | Longest |
|---|---|---|---|---|
| The variant | 16100 to 16119 | 17 of 20 | | |
| The same, after the speaker fix below | 16500 to 16520, and those 3 | 24 of 24 | 435 to 570 ms | 2.6 s |
| A killed zone alone | 16200 to 16219 | 20 of 20 | 804 to 999 ms | 2.4 s |
| The same with an election | 20 | 20 of 20 | 1,025 to 1,219 ms | |
| Leases under random faults, at `7c97144` | 10,002 from 1600000 | No violation in 363,219 faults, with 117,043 node fences, 2,171 zone fences and 47,769 abandonments | | |

| Real processes | Result | Fault freeze p50 | Longest |
|---|---|---|---|
| `node-faults.yaml` on 8-vCPU VMs at about `d74d853`, seeds 12202, 12203, 16001 and 16002 | All valid, all pass | 478 to 520 ms | 2.8 s |
| Seed 16003 at `1f91021`, on 16 cores of a VM with a load of 60 | Invalid: the generator was up to 258 ms late. 2,289 freezes, and 2.8% refused | 431 ms | 5.3 s |
| Seed 16003 at `3596eda`, the first run on a new 8-vCPU VM | Invalid: up to 238 ms late, with 85 s of steal time. No violation, 61% smooth | 446 ms | 1.8 s |
| Seed 16004, the second run there | Valid, passes, with 9 s of steal time | 501 ms | 1.5 s |
| A paused zone, seed 16301 at half scale, before gateways announced their zones | Invalid | 4.5 s | 14.2 s |
| The same, after | Valid | 2.6 s | 4.0 s |

Both runs of seed 16003 became late after about 110 s. It has 3,054 sessions against 2,616 for seed 16004, and needs a run on an idle machine.

Chromium had pictures again within about 3 s of a zone's kill and 4 s of its pause, in one invalid run each with `--browser-count 3`. `browser_fault_freeze_ms` was 10 and 16 s there, but the starved browsers showed only 6 pictures a second before the fault too. No valid run has measured a browser in a lost zone.

The promise check passed a script of mostly zone faults, with seed 16601, on reserved cores. The same seed had failed at idle priority, with 6 freezes during outages. Both runs are the author's, so the independent check is still to be repeated.

## Leaving a silent zone sooner

A client waited until a heartbeat was 1 s late. It now waits 0.2 s if the forwarder is in the gateway's zone, leaves two checks unanswered, and the gateway has sent nothing since the media stopped.

| `silent-zone.yaml`, scale 0.25 | Faulted viewers | Freeze before: p50, p90, longest | After |
|---|---|---|---|
| Seed 431. Only the earlier run also lost the global leader | 209 | 2.10, 2.44, 3.95 s | 1.33, 1.74, 2.87 s |
| Seed 432 | 10 | 1.96, 2.29, 2.62 s | 1.63, 1.96, 2.39 s |

These are real processes on four shared cores. All four runs were invalid, with a generator 26 to 410 ms late at p99, so halving is not shown. A client notices the silence only after 625 ms, and a class moves at the median of its heartbeats' phases.

| Other option | Outcome |
|---|---|
| Leave at the first unanswered checks, whatever the heartbeat | Not built. In a slow failover of a large forwarder, clients of healthy gateways would all reconnect. A gateway whose heartbeats are over 0.2 s late then has a part of that risk now, which was not measured |
| Report over HTTP to another zone, and keep the WebSocket | Not built. It costs a TLS handshake for each stall of a home link |
| Pause a zone in the simulator | Built and dropped. It gave 4.2 to 4.4 s at p50, identical with and without the change, so it does not model this path |

## The freeze without a fault

The three simulated failures had one cause. A speaker was named by roster index, so a member who joined while the speaker was away put another member into the main tile, and the check found the expected tile frozen. Speakers are now named by participant ID. A scenario with more churn went from 3 failures in 6 seeds to none in 24. The real run's 233 ms thumbnail freeze was not reproduced, so it may have another cause.

## After every process has restarted

The independent promise check had two unexplained recoveries of 27 and 47 s. These runs repeat `kill:all`, two or three at a time on 4-vCPU VMs.

| Code | Recoveries | Median | Longest |
|---|---|---|---|
| Before: plain, with relays, and with `-power-loss` | 166 | About 9.8 s | 13.7 s, and one of 28.6 s |
| Restarted nodes are fenced at once | 100, and 50 with `-power-loss` | About 3.5 s, and 5 s | 8.2 s, and 10.7 s |
| The same, with relays only | 168 | 3.1 s | 9.7 s |

| Cause | Evidence | Fix |
|---|---|---|
| The earlier incarnations got 2 s for a first renewal and then 4 s as a mass suspicion, again in each new term | The leader's log: 6.4 s from its election to the fence | A node whose name has registered again from the same address is fenced without those delays |
| A client that was not yet a member counted every connection of the outage in its backoff. One handshake that a starved gateway refused then cost 3 to 9 s | The trace of the 9.7 s case: 7.9 s of silence after a closed connection | Only refused handshakes count. This came after the runs above |
| With `-power-loss` the store starts 1.3 to 8 s after its process, as the test's file system runs in the busy test process | The logs. By reading, it copies the rest of a file, up to 64 MB, at each truncation | None |

The 28.6 s case had its fence after 8.3 s, and the nodes' logs show nothing in the following 20 s. Its run was stopped before it wrote the clients' traces. Two or three such backoffs would explain it, and so would a class on a full forwarder, whose next move must wait 15 s. It has not recurred in 218 recoveries with relays. The check now logs what each recovery waited for last.

## The tail of a silent zone

On an idle 32-vCPU VM, seeds 4301 and 4302 of `silent-zone.yaml` froze for 1.38 and 1.44 s at p50, 2.1 s at p99, and at most 2.6 and 2.3 s. A class's tail is that of its slowest publisher. Traces showed three causes:

| Cause | Change |
|---|---|
| The Go client took a message after its last datagram as proof that its gateway had survived, and then waited 2 s. The browser counts only one after the silence was noticed | Both use the browser's rule |
| A client waited for its next heartbeat, up to 1.2 s | It asks for one, unless the gateway has announced that it is congested |
| If the zone had the leader, a gateway's lookup waited 1 s for it, although the stream from that leader had already timed out | That timeout ends the calls too |

Scale 0.25 on four shared cores, one run per cell, as p50 and longest. The second and third change were made together.

| Seed | With the first change | With all |
|---|---|---|
| 431 | 1.89, 2.23 s | 1.30, 2.15 s |
| 433 | 1.50, 2.22 s | 1.35, 2.26 s |
| 434, both invalid | 1.37, 1.75 s | 1.38, 2.25 s |
| 435 | 1.94, 2.78 s | 1.34, 2.42 s |

On the idle VM, seed 4301 then had 1.34 s at p50, 1.82 s at p99 and at most 2.31 s. Seeds 4302 and 4303 were invalid there, with 1.95 and 2.08 s at p99.

Which zone has the leader varies between runs, so the rows are not strict pairs. What remains is 0.75 s until a client notices, and about nine round trips: the keys are lost with the owner, so each member needs a WebSocket, an offer and a handshake. The longest freezes have a lost TCP segment in those. Next: put the offer into the resume.
