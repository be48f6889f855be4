# The reserve bounds relays and moves, not only joins

## Problem

`school-hour.yaml --scale 9` refused 635 re-homings after one of seven forwarders died, although the base cost of the school's mix is only 60% of its full cost. At scale 4.8, joins were refused with CPU to spare. Each forwarder kept its own limits, so the load had to come from somewhere that they do not cover.

Two more runs on a quiet 32-vCPU AMD EPYC VM without AVX-512, at `0a50c9e`, were counted per forwarder from the clients' records:

| Run | What the history shows |
|---|---|
| Scale 4.8, seed 602: 7.5% refused | As the fleet filled, 56 classes were split to admit about 200 members. Nobody got in for the next 45 s, while 150 left |
| Scale 9, seed 606: 394 freezes, no refused re-homing this time | 98 splits during the arrivals. The restarted forwarder got 19 classes and 100 more splits within 2 s, and 387 freezes followed. At scale 4.8 it needed as much CPU for 440 members as the others for 690 |

A relay costs a class's forwarders as much as 4 to 6 members, cannot be refused, and appears in the budget seconds after the split. In flow mode, scale 9 ended with 53% of the small meetings split. In `random-overload` seed 1175, relays alone took a forwarder from 90% to 106% of its capacity with no join.

## Four holes

| Hole | How it was found | Closed by |
|---|---|---|
| A join that one forwarder refused split its class to any gap of one member | Above | Relays get half of `failover_reserve`, counted by the leader at the split. Further classes move whole. Running meetings get the other half on their own forwarder, so a full fleet has no gaps to chase |
| A failover spread a class over every gap | Reading | A class goes whole to the emptiest forwarder |
| When one of three forwarders was suspected, the base reserve fell from 33% to 15% before its members had moved | Reading | It stays for a minute |
| Moves need only the base cost, and their source then refilled with joins | A real run with three forwarders and the first three fixes: a stall emptied part of one, the fleet grew from 1,920 to 2,100 members, and the kill refused 91 re-homings. After the restart it grew to 2,500 | The join level |

## The join level

The invariant needs only the fleet's total: the base cost of a failed forwarder fits on the others exactly if the total fits their limits. So joins may fill each forwarder to the level *L* at which the sum of max(load, *L*) is the fleet's capacity. *L* is 1 unless a forwarder is beyond its capacity. Counting a lost forwarder's capacity in that sum also gives "running classes may use the reserve" its bound: the population that the whole fleet would admit. It replaced a flag that opened both reserves completely for a minute, also after the forwarder was back.

Two simpler forms were rejected by arithmetic:

- Dividing the excess by the capacity of the other forwarders. With loads of 1.3, 1.3, 1.3, 0.9, 0.9, 0.9 and 0, the total reaches 7.3.
- Dividing it by their free capacity. That is safe, but one forwarder at 1.1 among six at 0.85 would stop all joins.

The same run with the join level (8-vCPU VM, three forwarders, one control core, scale 3.86, seed 606) had no safety violation, a fault freeze of 807 ms at p99, and 1,930 to 2,005 members throughout.

## Flow mode

Failing seeds, and the mean share of split small meetings.

| Scenario | `0a50c9e` | Bounded relays and the join level |
|---|---|---|
| `school-hour` at scale 5 | 3 of 18; 0.8% | 0 of 18; 0% |
| At 5.2 | not run | 4 of 18; 0% |
| At 9, which must refuse | 6,054 admitted; 53% | 6,394 admitted; 2% |
| `overload` | 1 of 60; 16% | 1 of 100; 0.1% |
| `overflow-exhausted` | 0 of 60; 22% | 1 of 100; 3% |
| `herding` | 0 of 60, 13.8 moves | 0 of 100, 6.8 moves |

Flow mode has no relay traffic, so it understates the gain.

What failed on the way:

- Pacing whole moves by the load that a target had not reported yet refused sessions in 6 of 60 seeds of `herding.yaml`, whose reports are 8 s late. The pace now counts moves in progress.
- With half of the reserve for running meetings, the margin for classes in flight looked redundant. Without it, 6 and 5 of 100 seeds of `overload` and `overflow-exhausted` failed instead of 0 and 1. It stays.
- `hot-forwarder.yaml` failed 6 of 100 seeds for an overloaded forwarder. The report summed each meeting's scarcest resource, base cost for galleries and full cost for classes, and so exceeded every real limit. The total is now that of the budget.
- `TestOverflowZoneStartsInTimeWithoutOvercommitment` bounded the peak by the limit for joins, 0.9. It now has the new limit, 0.95.

## Check 8 with two forwarders

Seeds 1195 and 1450 refused re-homing on a survivor that used 30% of its CPU. Its galleries had their cameras off. The invariant says that every admitted layout fits with every camera on, and that beyond the reserve a viewer waits with an explicit error, so the product was right. A reserve of half the fleet would also break the minimum of `camera-surge.yaml`.

The check took measured use for the reserve that remains. It now scales that use to every camera on. Under an egress limit it became stricter: only base layers count, where enhancement layers used to excuse a refusal. The checker's tests have both sides.

## Two faults that were not placement

- Six freezes of 82 s at scale 9 were the scorer's. A turn of 177 ms counted as announced, because a client that joined just then showed the host before it knew the speaker.
- A Go client repeated a slow join, got the refusal of the first, and ignored the acknowledgement of the second. Its member stayed in the roster without media for 28 s.
