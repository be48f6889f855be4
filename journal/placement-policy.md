# Placement uses three load estimates and the rosters' member counts

## Problem

Reports are 2 to 10 s old, and a class is placed at its first member, when 96% of its load does not exist yet.

## Policies

Simulation with the real leader (`galemeet simulate --policy`), means of 20 seeds for `herding.yaml` and 4 for `join-storm.yaml`. The two baselines see only reports and make no moves. "Full" forwarders had to refuse a member, which splits a class.

| Scenario | Policy | Full forwarders | Split small meetings | Peak / mean without admission limit |
|---|---|---|---|---|
| herding, 24 forwarders | least-loaded | 19.3 | 95.6% | 23.0 |
| | two choices | 8.4 | 25.9% | 2.13 |
| | reservations | 2.7 | 0.02% | 1.11 |
| join-storm, 2,400 | least-loaded | 1,234 | 99.5% | 183 |
| | two choices | 312 | 7.6% | 8.4 |
| | reservations | 98 | 0.01% | 3.3 |

No policy refused anyone: the forwarders' admission limit and the extension of assignments absorb even the worst herding, at the price of splitting almost every class. The 3.3 comes from undeclared lectures, which are larger than one forwarder, in lightly loaded zones.

On real processes (`galemeet bench --policy`; `herding.yaml` with `media_mode: none`, seed 9, one run each on 4 shared cores), the policies split 95.7%, 24.5% and 0% of the small meetings, as simulated. The first and last runs were invalid for timing, on which this figure does not depend.

## Why one reservation is not enough

The first plan was one number per forwarder: the report plus 25 members per new meeting. Arithmetic on two scenarios ruled it out before it was built. In `overload.yaml`, 395 members fit and classes average 24, so the prior must be at least 23 or running classes lose members. In `herding.yaml`, 215 meetings share room for 3,970 members, so it must be at most 18.5 or meetings are refused in a zone that ends 72% full. The difference is 100 tutoring sessions, and reports that are 8 s late do not reveal them in time.

Two changes resolve it:

- The leader follows each roster's member count in the store, which it hosts anyway. Gateway reports would have worked too, but need another protocol and are lost at a leader change.
- Ranking keeps the generous reservation, where an underestimate piles classes onto one forwarder. Refusal uses the recent join rate, which forgets a tutoring session in about 3 s.

`herding.yaml` then meets its simulated criteria on 100 of 100 seeds and `overload.yaml` on 97. The three failures admit 93 to 95% of the members of running classes, because the classes in flight happened to be large.

Ranking halfway between the two estimates, instead of by the reservation alone, cut the moves in `herding.yaml` from 13.8 to 11.1 (150 seeds) and in `join-storm.yaml` from 352 to 257 (2 seeds). Using that midpoint also to decide whether a meeting fits its origin zone was a mistake: at `--scale 1.3`, where one zone is over-full, it caused 1,399 moves and split 2.2% of the small meetings, against 488 and 0.4% with the whole reservation. Pausing optional moves during a storm did not lower their number (1,344 before); it only keeps their handshakes out of the storm.

## No index by load

A linear scan of a 400-forwarder zone makes a placement cost 6.7 µs (`BenchmarkPlaceMeeting`, loaded machine), or 7% of a core at 10,000 placements per second. A heap would have to be reordered on every join.

## Moves

| Balance threshold | Moved of 90 in `period-change.yaml` | Worst peak / mean in `herding.yaml` (limit 1.25) |
|---|---|---|
| 60% and 1.10 times the mean | 45 | 1.16 |
| 72% and 1.13 times, not for meetings that are emptying | 10.6 | 1.17 |
| The same, sustained for 3 s | 3.4 | 1.13 |

Simulation, 30 to 100 seeds. The first row moved classes that were about to end. On real processes it also refilled a restarted forwarder in a zone far below capacity, and each move risks a freeze on a narrow link.

The first version relieved any forwarder that reported shedding by a quarter. On real processes one passing stall then moved two workshops off healthy forwarders, while a forwarder with half its CPU waited 3.7 s for its first move. A forwarder now asks only after a second shedding step, sends that report directly, and is emptied if it has lost CPU. Judging that by its reported capacity failed, because the capacity follows a smoothed utilization and had not dropped yet. Emptying any forwarder that shed for 4 s started a cascade in `hot-forwarder.yaml`: two forwarders that had just received meetings were still recovering their layers, and were emptied onto the rest.

Consolidation first moved a split class to a third forwarder when neither of its own had room. That moves every member and counts as two moves. Merging only into one of its own forwarders failed 3 of 150 seeds, until extensions ranked their target by imminent load: the unused reservations of tutoring sessions had hidden the emptiest forwarders.

On a saturated machine, every forwarder looked as if it had lost CPU. Five were emptied within 1.5 s onto the last to report, which refused the members, and the leader had no way back. Relief now takes turns and stops while shedding is widespread, and a move whose members fit nowhere is canceled.

`hot-forwarder.yaml` still misses its migration freeze of 300 ms at p99: 3,667 ms with relief through the zone controllers, 733 ms with direct requests, and 667 ms once the forwarder also shed within 200 ms. The viewers are moved off a process that is stopped half of the time, and the figure includes the freezes that the throttle itself causes in the 2 s before the move. The next idea is to move the publishers first, so that the new transports' keyframes do not pass through the slow forwarder.

## Large meetings

An assembly first filled each forwarder to its admission limit and was extended on refusal. All its viewers get each keyframe at the same moment, so a forwarder at 90% of its egress needed about 200 ms per keyframe and shed layers. A large meeting now takes 60% of a forwarder and is extended ahead of its growth. `assembly.yaml` on real processes, seed 12, one run per row; all but the third row were invalid for the generator's delay, and other parts of the system changed between them.

| Design | Smooth | Moves for shedding | Fullest forwarder after the crash |
|---|---|---|---|
| Extend on refusal | 92.6% | 3 | not recorded |
| 60%, and the lost share goes to the forwarders with the most room | 97.2%, 97.1% | 0, 1 | 515 of 600 Mbit/s |
| 60%, and all forwarders share the lost load evenly | 98.5% | 0 | 64% in simulation |
| The same, with enhancement layers capped at 86% of the estimate while keyframes are frequent (commit 594928b, since removed) | 98.3% | 0 | the same |

The target of 99% is missed. Nearly all failing sessions have a link of 1.1 to 1.4 times their layer's rate. Downshifts keep the presenter at 2 keyframes per second, each of which takes 160 to 250 ms on such a link, after up to 110 ms behind the forwarder's egress limit. The cap's run had a migration freeze of 233 ms at p99 instead of 533, but one late downshift, so it proves nothing either way. The next idea is to serve narrow links first while the egress limit binds.

In the simulated `join-storm.yaml`, the same rule cut the forwarders that refuse a member from 105 to 3, because undeclared lectures no longer fill the forwarders of their neighbors.

## Split meetings at full scale

The run on separate machines split 6.8% of the small meetings and moved 1,532. The simulator at that commit (54604b0) reproduces it on the same seed: 6.0% and 1,410. Deciding the origin zone by the whole reservation had already fixed it: 0.7% and 463. With guarantees, six seeds split 0.8% on average and 1.7% at most. It has not been repeated on separate machines.

## A margin for classes in flight

`overload.yaml` fails when the classes that are still arriving turn out large. A new meeting could also require k standard deviations of the imminent growth, counted as Poisson classes. Simulation, share of failing seeds, of 1,000 for the first column and 500 for the others:

| k | `overload` | `herding` | `period-change` |
|---|---|---|---|
| 0 | 1.8% | 0.4% | 0% |
| 0.3 | 0.4% | 0.6% | 0.2% |
| 0.6 | 0% | 1.2% | 0.8% |

It trades refusals in an overload for refusals in a fleet that has capacity, so k stays 0. Requiring a whole free class instead of 70% gave 1.3%. `herding.yaml` has a peak / mean of 1.12 on average and 1.21 at p99, and splits 2% of its small meetings at p99. Of 1,000 seeds, two refuse a session and one exceeds 1.25.

## Recorded runs

`galemeet bench SCENARIO --seed N`, real processes on AMD EPYC VMs. The 32-vCPU VM was quiet. The 8-vCPU VMs share their hosts, and run a copy with one core per forwarder where the table says "reduced".

| Scenario | VM | New seeds that pass | Figures |
|---|---|---|---|
| `period-change.yaml` | 8 | 4 of 4 | No refusal, at least 99.8% smooth |
| `small-meeting-burst.yaml` | 8 | 4 of 4 | No refusal, first frame within 1.10 s at p99 |
| `overload.yaml` | 8 | 4 of 4 | 380 to 408 admitted, refusals within 403 ms at p99 |
| `overflow.yaml` | 8 | 4 of 4 | No refusal, all smooth. The zone renders a picture 31 s after the request, with a 30 s boot |
| `overflow-exhausted.yaml` | 8 | 4 of 4 | 854 to 900 viewers at the peak, all smooth |
| `herding.yaml` | 32 | 3 of 3 | No refusal, the fullest forwarder at most 1.12 times the mean |
| `hot-forwarder.yaml`, reduced | 8 | 3 of 3 | Migration freeze 167 to 233 ms at p99 |
| `hot-forwarder-multicore.yaml`, reduced | | None | Migration freeze 367 to 933 ms at p99, against 300. [Media](../docs/media.md#failover-and-planned-moves) has both scenarios at full size |
| `cpu-overload.yaml` | 32 | 1 of 1 | 1,087 smooth viewers per forwarder core |
| `full-fleet-failover.yaml` | 32 | 1 of 1 | 4,624 admitted, fault freeze 535 ms at p99 |
| `camera-surge.yaml` | 32 | 1 of 1 | 1,208 admitted |
| `assembly.yaml` | 32, shared | 4 of 4 | All smooth. Measured before the budget |
| `overflow-400.yaml` | 32, shared | 1 of 1 | A zone of 400 forwarders renders a picture 2.1 s after its processes start. Measured before the budget |

| `galemeet simulate`, flow mode | Seeds | Failing |
|---|---|---|
| `small-meeting-burst.yaml`, `period-change.yaml`, `overflow.yaml`, `herding.yaml` | 100 each | None |
| `overload.yaml`, `overflow-exhausted.yaml` | 200 each | 1.5% each refuse over 5% of the members of running classes. One seed of `overload.yaml` admits too few |
| `overflow.yaml` at `--scale 0.1` and `0.3` | 200 each | 44% and 100% start a zone needlessly |

With 115,000 meetings on 12,000 forwarders, the leader's longest call takes 32 ms when a zone is lost (`BenchmarkLargeFleet`, worst of three runs). A new leader serves after at most 0.2 s, and has restored all meetings after 0.6 s (`BenchmarkTermStart`). Failovers wait for that.
