# Which congestion rules earn their place

**Problem.** `congestion` and `providergroup` had 194 constants. A rule may stay only if it improves a figure by two standard errors and worsens none, or if a promise check needs it.

Figures are simulations unless stated.

## Method

One run per rule and seed was too expensive. About 100 rules got a switch in a scratch build, and each run switched off a random subset. A regression within each seed gave every rule's effect from all runs together: about 12,000 runs of 24 to 34 scenarios of 0.2 to 2 s each, which imitate the simulator's tests and the population's impaired links.

**Its limits.** Redundant rules hide each other: three protections against jitter showed nothing alone, and 10 violations of check 9 per run together. And it sees only its scenarios. Five deletions that it allowed were wrong:

| Deletion | Effect | Found by |
|---|---|---|
| The exemption of downloads from a group's base share | 21 instead of 1 late downshift per run | A test |
| The refusal of repairs in a shared overload | 16 instead of 0 in a collapse below the base layers | A test |
| Longer probes under jitter | Timely upshifts at 25 ms of jitter fell from 48% to 24% | The rates of the known issues |
| The gradual fall within the noise | Probably the rise from 8 to 22 false suspensions in 24 runs | The same |
| The ceiling | A few viewers with several tiles stayed frozen on a shared link below their base layers. Every small shared scenario had one tile per viewer | A reviewing model, with browsers. `backoff.limitsBaseLayers` replaces it |

The first two rules are restored. **The two against jitter are not:** with `rule-ablation.patch` of 3360fe69, three tests of provider groups failed on their fixed seeds, two of them by check 12 on a declining link. That violation also shows without the patch, in 1 of 24 runs of `near-base-layers`, against none before the deletions. So a deleted rule of the group may be needed; the decisive cut is the first suspect. [Other rules](smoothness-targets.md#upshifts-under-jitter) have since replaced the patch.

## Approaches

| Approach | Result |
|---|---|
| Delete each rule without an effect | 46 at once broke check 9 under jitter. About 30 are deleted, among them the late state, the group's usual loss, its decisive cut and its refined proposal |
| Replace a detector | The capacity bound and the backoff replace the ceiling and its trial. Without the model of jitter's hold, main tiles froze 7% less on stepping links, but nine tests failed |
| Merge constants with one meaning | About 10. A pacer burst of 36 ms for all links doubled the freezes behind policers |

162 constants remain, not 97. About 30 are sizes, units and enumerations. **Bottleneck:** nearly every remaining rule decides some test of one link type. **Next idea:** one padding trial for the bound and the backoff, and one controller for groups of any size.

## Rules added, each alone

| Rule | Scenario | Effect |
|---|---|---|
| A proven recovery ends the overloaded state | Stepping Wi-Fi and mobile links, 28 seeds | Late upshifts −22 ± 9% |
| A shallow queue must be empty for 1 s to end a contention | Downloads behind policers, 24 seeds | Check 12 from 5.2 to 3.4 per run |
| Layers then rise only within the contention's lowest estimate | The same | From 3.0 to 2.4, for 0.6% of the rate and 0.7 more late upshifts per run |
| A group's members are paced at the rate of their layers | Three large meetings, 6 seeds | Utilization +0.05, reversals halved |
| A group holds its share for a minute after the demand falls | A small school line, 12 seeds | Drops from 1.4% to 0.2%, but slides then cut the base share |
| So only a cut lowers the base share | `school-line.yaml`, 8 seeds | Check 9 from 100 to 25 per run |

No gain: probes every 250 ms, an earlier entry of groups, and no foreign verdict while a collapse drains.

## Result

`home-population.yaml`, unused seeds 8830001 to 8830100, 32 idle vCPUs (AMD EPYC). The baseline is that of [the capacity bound](capacity-bound.md). e008e225 precedes the ceiling's replacement, and includes all other changes of the forwarder.

| Figure | Baseline | e008e225 | Difference | Target |
|---|---|---|---|---|
| Main tile frozen, s/h | 7.99 | 5.57 | −2.43 ± 0.77 | |
| Less 2.21 with one base layer | 5.78 | 3.36 | −42% | −50%: missed |
| Thumbnails frozen, s/h | 25.9 | 25.6 | −0.32 ± 0.13 | −50%: [missed](reduced-frame-rate.md) |
| Missing audio, s/h | 10.5 | 11.7 | +1.24 ± 0.47 | No worse: missed, and not traced |
| Rendered rate, kbps | 949.1 | 947.7 | −1.4 ± 0.5 | No worse: missed |
| Late downshifts | 5.0% | 5.5% | +0.5 ± 0.3 | 0.1%: missed |
| Late upshifts | 5.8% | 3.5% | −2.3 ± 0.4 | 2%: missed |
| Violations of check 12 | 64 | 31 | | 0: missed |

Of 176 late downshifts, 116 are beside a download with a queue of over 400 ms, and 42 without a download. In a traced one of those, 230 ms of sending before the first feedback became a queue of 1.7 s. The checker proves none impossible. A late upshift waits up to 1.5 s for its keyframe, or its publisher does not send the layer. **Next ideas:** a queue bound from the link's records for the checker, and a shorter keyframe interval for an upshift from the base layer.

| Scenario | Real processes, seed 8830001, 6 vCPUs each | Simulated, per run |
|---|---|---|
| `lively-galleries.yaml` | Passes | 32 of 32 pass |
| `relayed-assembly.yaml` | Passes | |
| `provider-collapse.yaml --scale 0.3`, 32 vCPUs | Passes | |
| `school-line.yaml` | No violation. Fails with 91% smooth and a utilization of 0.795 | 1.7 violations of check 9; 86% smooth |
| `halved-narrow-links.yaml` | 7 of 375 downshifts are late, all beside a download | 6.7 of 417 |
| `random-links-kills.yaml` | One violation of check 12 | 49 of 96 pass |

The school line's group enters only when its queue of 100 ms overflows, and the utilization omits audio, which is 7% of that line.
