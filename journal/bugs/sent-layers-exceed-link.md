# sent-layers-exceed-link

**Found by** check 12, when it was first run.

**How it showed.** From 2 to 2.5 s after feedback could show a reduction, the forwarder sends layers that exceed the link. Check 10 misses most of these, because it ends at the first 500 ms that fit.

| Simulation | Violations | Downshifts |
|---|---|---|
| `home-population.yaml`, 16 seeds from 8810001 | 6 | 527 |
| The same, 100 seeds, for each of two [rejected changes](../population-benchmark.md) | 58 and 59 | About 3,270 |
| `smoke.yaml` (24 seeds), `link-steps.yaml` (2), `provider-collapse.yaml` and `provider-ramp.yaml` (1 each, scaled down) | 0 | 2,647 |
| `random-links-kills.yaml`, 12 seeds from 105 | 25 | 5,594 |
| 30 ms of jitter, and a link up to 2% below the layers, 8 seeds | 59 | At most 240 |
| A token bucket up to 24% below the layers, 8 seeds | 27 | At most 144 |

It also fails [two of three runs](../school-hour-bottlenecks.md#1b3e0ba-against-1bae2d4) of `school-hour.yaml --scale 4` with real processes. Seed 910901 has 2 violations in 903 downshifts (the first: session 585 at 18.9 s, 1,072 kbps into 1,069), and 910903 has 1 in 871 (session 425 at 77.0 s, 735 kbps into 681). They were not traced.

**Cause.** Three of the population's cases were traced. In two, on aggregating Wi-Fi, the layers had fitted and then rose again; in one of them the reported estimate doubled for 90 ms. In the third, the viewer took 2.9 s to yield to a download. Base layers are also kept up to 106% of an uncertain estimate, by design.

**Causes on the school hour's links.** A reduced school hour in which every link steps gives 200 downshifts per seed. In all traced violations the layers had fitted, and then rose again.

1. The precise samples of the queue left the estimator's window after 0.8 s, and short bursts then overestimated the link by 10%.
2. One outlier started a new window. The rule "two consecutive lower bounds" passed, because both windows contained it.
3. After a change of speaker or page, a suspended tile finished its picture while its replacement had started.

| Change, cumulative | Violations | Downshifts | Remark |
|---|---|---|---|
| None | 14 | 23,711 | |
| The estimate stays below its lowest upper bound. A suspension pauses at once. A layer waits for the downshift that releases its bandwidth. Audio is always reserved | 6 | 39,246 | All 6 had cause 2. The full audio reserve cost speakers at 400 kbps a reference tile: 6 late downshifts |
| A CUSUM test of independent samples lifts the bound | 2 | 59,453 | Varying links broke check 9 in 25 cases, against a limit of 8 |
| The bound limits only upshifts | 4 | 49,426 | |
| It also limits the tolerance above 96% (chosen) | 1 | 49,426 | Late upshifts 1.5%, before 1.4% |

With the [proof by delivered bytes](../capacity-bound.md), three successive versions had 3 violations in 98,750 downshifts, and one late downshift. Two were speakers whose layers left no room for another member's speech, which is now reserved. In the third, which was also the late one, the source's measured rate was 7% below the nominal rate that the check uses. The final version had 1 in 39,481 on new seeds, which was not traced.

**Limit of the check.** It reads the layer from the packets that pass the link, so it cannot see a layer of which the link drops every packet.

**Test.** `TestSentLayersFitDifficultLinks` is expected to fail. `TestViolationsOnDifficultLinksAreRare` and two token bucket cases bound the rate. `TestSentLayersThatExceedTheLinkAreReported` injects violations.

**State at 3360fe69.** After 1 reduction in 100 on home links, the sent layers exceed the fair share beside a download 2 s after feedback could show it. On the links of `school-hour.yaml` it is about 1 in 30,000. Five school hours of 2c8f3f52 passed check 12; one, beyond the capacity, broke check 10 once during a fault. Simulated on 24 seeds from 8840001, `TestSentLayersFitDifficultLinks` has 41 of 720 downshifts with jitter, and 9 of 432 behind a token bucket.
