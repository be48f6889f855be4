# Slow disks, large crashes and changes of the cluster: what was reached

Figures are from real processes on a 32-vCPU AMD EPYC VM: on four of its cores unless they say "idle", which means the whole machine.

## Changes of a running cluster

[Design and runs](topology-changes.md). Each change of `cluster-changes.yaml` and `lost-zone.yaml` has a forwarder killed before it completes. A run of f3e7f113 at scale 0.2, with the unused seed 7700411, shows that order:

| Change | Starts | Kill | Complete |
|---|---|---|---|
| Add a zone | 15 s | 16 s | 21.5 s |
| Move a zone controller | 30 | 31 | 35.9 |
| Move the global leader | 45 | 46 | 46.9 |
| From 3 to 5 store members | 60 | 61 | 62.4 |
| Raise both lease durations | 75 | 76 | 80.8 |
| Lower them | 88 | 89 | 95.8 |
| Remove a zone | 102 | 107 | 111.4 |
| Declare a killed zone lost, in its own run | 22 | 26 | 29.0 |

Both runs are valid and pass, with 455 and 265 sessions and no violation. The longest fault freeze is 465 ms, and 1,757 ms with the zone's loss. The first run also has seven freezes at planned moves, which check 9 excuses; they were not traced to a change. At full scale and idle, an earlier commit had 843 and 1,425 ms.

Replacing a dead controller, DNS names and a zone that returns after it was declared lost have tests without load: `TestDeadGlobalControllerAndTheLeaderAreReplaced`, `TestDNSNamesResolveToTheirLowestAddress`, `TestForwarderOfZoneThatWasDeclaredLostStopsWhenItReturns`. The exhaustive test is `TestNoInterleavingOfAChangeReassignsWhileLeaseIsHeld`.

## The other targets

| Target | State | Evidence |
|---|---|---|
| A leader with a slow disk hands over within 3 s | Reached: 0.7 to 2.7 s with `fsync` at 150 to 900 ms. At 70 ms, one of two runs had no transfer | [Runs](slow-disks.md), `TestLeaderWithSlowDiskTransfersOnlyToFasterDisks` |
| A slow store gets no healthy node demoted | Reached | `TestGatewayWithSlowStoreKeepsItsMeetingsAndRefusesAPITokens` |
| Faults for slow disks and racks | Reached | `slow-disks.yaml`, `rack-loss.yaml`, `TestSlowDisksDelayJoinsAndRackFailsTogether` |
| One model of partial failures, compared with the old one | Built, with three fences beyond the literal rule. Fallback forwarders stay, because TURN is optional | [Comparison](path-constraints.md) |
| One state machine for adoption and handover | Reached | `transport_state.go` |
| A forwarder that cannot receive from clients, or cannot send to them | Its classes move after 4.1 to 5.5 s instead of 34 s, and 3.8 s instead of 8.6 s | [Receiving](bugs/forwarder-without-ingress.md), [sending](bugs/full-fleet-stays-unreached.md) |
| The regression of the fault freeze | Found in the code, and fixed by early successors, the closed port and one message per meeting | [Runs](early-successors.md) |
| Fault freeze of at most 0.6 s at p99 in the school hour | Reached by 5959dbc7 on loopback, idle: 402, 554 and 578 ms at the largest passing scale of three new seeds. One passing run on veth had 645 ms. **At its higher capacity, 6e25e7ef had 339 and 790 ms** | [Runs, also of later commits](school-hour-bottlenecks.md) |
| The crash with 20,000 viewers | See its note | [Runs](bugs/crash-of-20000-viewers.md) |
| The main tile follows the speaker without a gateway | Reached, with its layers and the thumbnails | [Runs](gateway-outage.md) |
| Half of the 2.6 to 4 s of a silently lost zone, at the median and at most | **Narrowly missed**: see below | [Runs](zone-loss.md#the-tail-of-a-silent-zone) |

The testers' scripts pass on f69b3c4d and f3e7f113: the three on slow disks and the gateway outage, and all 29 on failover and placement. The latter pass on 6e25e7ef too.

Of the availability bugs, a class that an even split of the zones divides is [undecidable](bugs/zone-partition-splits-class.md). Two joins that exceed 5 s on lossy or changing paths with long round trips, the refusal of slowly filling classes and a panic of the DTLS library remain [known issues](../README.md#availability), each with a test. So does a [cascade of reconnections](bugs/reconnection-cascade.md) at full scale, without one.

### The silent zone

`silent-zone.yaml` at scale 0.25 on f3e7f113. All three runs are valid and pass. The target is 1.3 s at the median and 2 s at most.

| Seed | Faulted viewers | Median | p99 | Longest |
|---|---|---|---|---|
| 431 | 209 | 1.28 s | 1.71 s | 1.91 s |
| 433 | 109 | 1.40 s | 2.49 s | 2.56 s |
| 435 | 98 | 1.31 s | 1.95 s | 1.95 s |

Three approaches were measured on the way: a margin of 0.2 s instead of 1 s for the heartbeat, the browser's rule for a gateway that has outlasted the media, and a requested heartbeat together with an earlier end of the calls to a lost leader. The bottleneck is 0.75 s until a client notices, and about nine round trips for a WebSocket, an offer and a handshake, since the keys are lost with the owner. The next idea is to put the offer into the resume.
