# The reserve bounds relays and moves, not only joins

## Problem

`school-hour.yaml --scale 9` refused 635 re-homings after one of seven forwarders died, although the base cost of the school's mix is only 60% of its full cost. At scale 4.8, joins were refused with CPU to spare. Each forwarder kept its own limits, so the load had to come from somewhere that they do not cover.

Two more runs on a quiet 32-vCPU AMD EPYC VM without AVX-512, at `0a50c9e`, were counted per forwarder from the clients' records:

| Run | What the history shows |
|---|---|
| Scale 4.8, seed 602: 7.5% refused | As the fleet filled, 56 classes were split to admit about 200 members. Nobody got in for the next 45 s, while 150 left |
| Scale 9, seed 606: 394 freezes, no refused re-homing this time | 98 splits during the arrivals. The restarted forwarder got 19 classes and 100 more splits within 2 s, and 387 freezes followed. At scale 4.8 it needed as much CPU for 440 members as the others for 690 |

A relay costs a class's forwarders as much as 4 to 6 members, cannot be refused, and appears in the budget seconds after the split. In flow mode, scale 9 ended with 53% of the small meetings split. In `random-overload` seed 1175, relays alone took a forwarder from 90% to 106% of its capacity with no join.

## Five holes

| Hole | How it was found | Closed by |
|---|---|---|
| A join that one forwarder refused split its class to any gap of one member | Above | Relays get half of `failover_reserve`, counted by the leader at the split. Further classes move whole. Running meetings get the other half on their own forwarder, so a full fleet has no gaps to chase |
| A failover spread a class over every gap | Reading | A class goes whole to the emptiest forwarder |
| When one of three forwarders was suspected, the base reserve fell from 33% to 15% before its members had moved | Reading | It stays for a minute |
| Moves need only the base cost, and their source then refilled with joins | A real run with three forwarders and the first three fixes: a stall emptied part of one, the fleet grew from 1,920 to 2,100 members, and the kill refused 91 re-homings. After the restart it grew to 2,500 | The join level |
| The calibration lowers the limit after the joins | The last run under "Real processes": the fleet filled within 18 s, the cost factor then reached 1.2, and forwarders that served every layer at 85% of their CPU refused re-homing | Re-homing counts the cost factor of the latest join, up to the whole calibrated CPU time. The slack of 23% exists for this |

## The join level

The invariant needs only the fleet's total: the base cost of a failed forwarder fits on the others exactly if the total fits their limits. So joins may fill each forwarder to the level *L* at which the sum of max(load, *L*) is the fleet's capacity. *L* is 1 unless a forwarder is beyond its capacity. Counting a lost forwarder's capacity in that sum also gives "running classes may use the reserve" its bound: the population that the whole fleet would admit. It replaced a flag that opened both reserves completely for a minute, also after the forwarder was back.

Two simpler forms were rejected by arithmetic:

- Dividing the excess by the capacity of the other forwarders. With loads of 1.3, 1.3, 1.3, 0.9, 0.9, 0.9 and 0, the total reaches 7.3.
- Dividing it by their free capacity. That is safe, but one forwarder at 1.1 among six at 0.85 would stop all joins.

The same run with the join level (8-vCPU VM, three forwarders, one control core, scale 3.86, seed 606) had no safety violation, a fault freeze of 807 ms at p99, and 1,930 to 2,005 members throughout.

`TestOverloadedFleetRegainsItsReserveAfterARestart` is that case in flow mode, with a second kill. At `0a50c9e` the fleet grows to 2,262 members and 754 end without a forwarder. It now stays at 1,421 and serves all.

## Real processes

`school-hour.yaml` on a quiet 32-vCPU AMD EPYC VM at `a73d411`, before the fifth fix, with a log line per load report. One run each.

| Scale, seed | Safety violations | Smooth per core | Refused | Fault freeze p99 | Other |
|---|---|---|---|---|---|
| 4.8, 602 | 0 | 531 | 0 | 632 ms | **Passes**. Forwarders at 5.4 of 7 cores |
| 5.3, 7004 | 0 | 578 | 7.4% | 580 ms | One late downshift. Forwarders at 5.8 cores, and at 94 to 100% after the kill |
| 6.5, 7003 | 1 | 595 | 25% | 723 ms | One freeze of 200 ms at 19 s, not diagnosed. 4 late downshifts |
| 9, 606 | 0 | 566 | 46% | 945 ms | 3 late downshifts |
| 9, 7005 | **2,359** | 536 | 47% | 17 s | Re-homing refused: the fifth hole |

The same at `b5aef04`, with the fifth fix:

| Scale, seed | Safety violations | Smooth per core | Refused | Fault freeze p99 | Other |
|---|---|---|---|---|---|
| 5, 7015 | 0 | 558 | 9 sessions | 666 ms | They arrived after the kill, most of them after the restart |
| 6.5, 7012 | 0 | 605 | 24% | 702 ms | 2 late downshifts |
| 6.5, 7014 | 0 | 658 | 16% | 667 ms | 2 late downshifts. Cost factor 0.97 |
| 9, 7005 | 0 | 524 | 50% | 728 ms | 6 late downshifts. The vCPUs waited 92 s for the host. Cost factor 1.16 |
| 9, 7011 | 0 | 590 | 45% | 905 ms | 5 late downshifts |
| 9, 7013 | 0 | 605 | 44% | 698 ms | 3 late downshifts |

One run at scale 9 on 24 cores of a busy VM was invalid: the host starved every forwarder, and the generator was 1.2 s late. One run on an 8-vCPU VM did not start, because a port was in use.

`overload`, `overflow`, `overflow-exhausted`, `small-meeting-burst` and `period-change` passed on an 8-vCPU VM with seeds 7101 to 7103 at `a73d411`, and with 7104 at `b5aef04`. `herding` passed on the quiet VM with 7101 to 7103 at `a73d411`.

| `random-overload` | Failing seeds |
|---|---|
| 2000 to 2095 at `32cc6df` | 2007, 2033 and 2044, for freezes |
| 4000 to 4149 at `02b489f` | 4003 (a survivor is fenced) and 4143, for freezes. 4105, also for check 8 |

Seed 4105, like 6190 and 6307, has a throttle and then a kill. Re-homing is refused within 1.5 s after the throttle has ended, by the forwarder whose capacity is still returning. That was not changed.

The refusals at scale 5.3 are the CPU's: its cost factor was 1.06 to 1.13. Delivered work is 5 to 13% below the reserved full cost, because every tile is reserved at its requested layer, whatever its camera and link. That is the largest remaining waste. It was left: scaling costs by delivered over committed load is the estimate that the budget replaced.

## Flow mode

Failing seeds, and the mean share of split small meetings.

| Scenario | `0a50c9e` | Bounded relays and the join level |
|---|---|---|
| `school-hour` at scale 5 | 3 of 18; 0.8% | 0 of 18; 0% |
| At 5.2 | not run | 4 of 18; 0% |
| At 9, which must refuse | 6,054 admitted; 53% | 6,391 admitted; 0.3% |
| `overload` | 1 of 60; 16% | 1 of 100; 0.1% |
| `overflow-exhausted` | 0 of 60; 22% | 1 of 100; 2.5% |
| `herding` | 0 of 60, 13.8 moves | 0 of 100, 6.8 moves |

Flow mode has no relay traffic, so it understates the gain.

What failed on the way:

- Pacing whole moves by the load that a target had not reported yet refused sessions in 6 of 60 seeds of `herding.yaml`, whose reports are 8 s late. The pace now counts moves in progress.
- With half of the reserve for running meetings, the margin for classes in flight looked redundant. Without it, 6 and 5 of 100 seeds of `overload` and `overflow-exhausted` failed instead of 0 and 1. It stays.
- `hot-forwarder.yaml` failed 6 of 100 seeds for an overloaded forwarder. The report summed each meeting's scarcest resource, base cost for galleries and full cost for classes, and so exceeded every real limit. The total is now that of the budget.
- The first bound counted only the relays of the refusing forwarder, and let a class that had just moved split anyway. A restarted forwarder then held 30 to 50 split classes. Both ends now count.
- Any refusal could move a class. In `random-overload` seed 1193, queued handshakes refused joins on two half-empty forwarders whose layouts were not reported yet. They exchanged 17 classes within a second, and two moving members were refused. A class now moves only off a forwarder that the leader knows to be full.
- `TestOverflowZoneStartsInTimeWithoutOvercommitment` bounded the peak by the limit for joins, 0.9. It now has the new limit, 0.95.

## Running meetings use half of the failover reserve

This departs from the design, in which joins may not use the failover reserve. It applies only to the full cost. The limit of base costs, on which re-homing depends, still keeps all of `failover_reserve` and the base reserve. Relays of split classes were allowed the same half before.

| Failing seeds in flow mode | Joins stop at 90% | At 95% |
|---|---|---|
| `school-hour` at scale 5 | 5 of 24 | 0 of 24 |
| At 5.2 | 14 of 24 | 5 of 24 |
| `overload` | 9 of 100 | 1 of 100 |
| `overflow-exhausted` | 5 of 100 | 1 of 100 |

Once classes are rarely split, a full forwarder needs some capacity of its own for the classes that are still arriving.

## Check 8 with two forwarders

Seeds 1195 and 1450 refused re-homing on a survivor that used 30% of its CPU. Its galleries had their cameras off. The invariant says that every admitted layout fits with every camera on, and that beyond the reserve a viewer waits with an explicit error, so the product was right. A reserve of half the fleet would also break the minimum of `camera-surge.yaml`.

The check took measured use for the reserve that remains. It now scales that use to every camera on. Under an egress limit it became stricter: only base layers count, where enhancement layers used to excuse a refusal. The checker's tests have both sides.

## Two faults that were not placement

- Six freezes of 82 s at scale 9 were the scorer's. A turn of 177 ms counted as announced, because a client that joined just then showed the host before it knew the speaker.
- A Go client repeated a slow join, got the refusal of the first, and ignored the acknowledgement of the second. Its member stayed in the roster without media for 28 s.

## Size

Load that no report lists, the copies of reports and assignments, the list of split meetings, three cascades of searches, relief by excess and the reserve's timer on the forwarder were removed. The bounds above took most of that back.

| Without tests | `cbde377` | `0a50c9e` | Now |
|---|---|---|---|
| `placement` | 2,029 lines, 62 constants | 1,814 lines | 1,719 lines, 42 constants |
| `forwarder/overload` | 410, 41 | 494 | 495, 25 |
| `budget` | | 400 | 427, 27 |

The first two are smaller than they were. With `budget`, there are fewer constants but 202 more lines. The comparison policies (45 lines) are released options, and the estimate from first members (14) is all that an empty fleet knows of its layouts, so both stayed.
