# Growth is learned, and only a matching join rate refuses a meeting

## Problem

A new meeting counted as 24 imminent members for its first second. In `small-meeting-burst.yaml`, 160 meetings of three open within 5 s, and 17 to 19% of the sessions were refused in a fleet that ends 60% full. Learning sizes does not help there: all earlier meetings were classes. The opposite error fails `overload.yaml` and `overflow-exhausted.yaml`, where 95% of the members of running classes must get in.

## Options

A young meeting now borrows the pooled join rate of the other young meetings, which a burst measures within half a second. Let *s* be the share of the missing members that the rate brings within *T*. The margin is *k* standard deviations of the growth. Simulation with the real leader and modelled gateways whose clients give up after 5 s; failing seeds of 150.

| Imminent share, *T*, *k* | Burst: any retry | `overload` | `overflow-exhausted` |
|---|---|---|---|
| *s*, 8 s, 0 (100 seeds) | 100% | 4% | 4% |
| *s*, 6 s, 0 | 84% | 19 | 61 |
| *s*², 8 s, 0 | 0% | 14 | 58 |
| *s*², 10 s, 0 | 0% | 2 | 14 |
| *s*², 12 s, 0 | 63% | 2 | 4 |
| *s*², 10 s, 0.3 | 1% | 0 | 3 |
| *s*³, 10 s, 0.3 | 0% | 2 | 10 |
| **s³, 12 s, 0.3** | 0% | 0 | 1 |

No linear extrapolation serves both. A low rate is evidence of a small meeting, not only of a slow one, and a power expresses that.

With the real gateways, refused clients keep retrying, and what the margin leaves free goes to sessions that already count as refused. `overload.yaml` then admitted too few in 3 of 20 seeds. Failing seeds of 200, without the whole free class that a new meeting needed before:

| *T*, *k* | Burst: any retry (30 seeds) | `overload` | `overflow-exhausted` |
|---|---|---|---|
| 12 s, 0.5 | 0% | 5 | 10 |
| 12 s, 0.7 | 0% | 9 | 4 |
| 12 s, 0.9 | 3% | 9 | 1 |
| 13 s, 0.6 | 10% | 4 | 3 |
| 14 s, 0.5 | 40% | 3 | 4 |

The choice is 12 s and 0.5, with the new meeting counted as one more growing class. With 0.65, 18 of 300 seeds of `overload.yaml` failed, 15 of them for too few admissions. The remaining failures are chance: `overload.yaml` allows 360 to 415 members in the classes that are let in, and the sizes of the 13 classes in flight have a standard deviation of about 16.

## Limit

Classes whose members arrive over a minute look like small meetings at first. If more of them open than fit, all are placed, and their last members are refused. A declared size or a schedule prevents that.

The waiting clients of `overflow-exhausted.yaml` claim the whole overflow zone within the 500 ms between two probe meetings: the probe never rendered in 2 of 3 runs. Dropping the margin for pinned meetings did not help (2 of 3 again). Only present load now refuses a meeting that is pinned to an overflow zone.
