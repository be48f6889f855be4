# keyframe-limits-exceeded

**Mostly fixed.** Found by a model that ran the scenarios.

**How it showed.** A publisher sent 20 keyframes in 10 s in `forwarder-crash.yaml`, whose limit is 12, and once 22 in the school hour, whose limit is 21.

**Cause.** Joins, not the crash. A newcomer may start at no earlier keyframe, so each request was urgent, and a filling class got a keyframe every 515 ms.

**First fix.** Once a source has sent about nine keyframes in quick succession, a newcomer's request is deferred for 1 s from the creation of its transport, less twice the duration of its handshake. Distant viewers, who make up the slowest percentile, therefore wait least.

Simulation of `forwarder-crash.yaml --scale 0.1` and `school-hour.yaml --scale 0.5`. Cells are the mean and the maximum over the seeds.

| Wait | Seeds | Crash: keyframes in 10 s | School hour: keyframes in 10 s | School hour: first frame at p99, ms |
|---|---|---|---|---|
| None | 6 and 4 from 56011 | 19.7, 20 | 20, 20 | 1,260, 1,407 |
| **1,000 ms less two handshakes, at a busy source** | The same | 16.8, 18 | 16.3, 17 | 1,296, 1,492 |
| The same at every source, as in the following rows | The same | 13.8, 15 | 14.3, 16 | 1,324, 1,407 |
| 1,150 ms less two handshakes | The same | 12.2, 13 | 13.5, 15 | 1,364, 1,425 |
| 1,350 ms less two handshakes | The same | 11.3, 12 | 13, 15 | 1,479, 1,591 |
| 700 ms from the commit | 4 and 2 from 56001 | 13, 14 | 13.5, 14 | 1,402, 1,450 |
| 900 ms from the commit | The same | 11.5, 12 | 12, 12 | 1,524, 1,524 |

The wait at every source misses the limit of 12 too, and raises the median time to the first frame from 476 to 610 ms. It also changes when viewers start in every simulation, and three tests of shared links then failed on their fixed seeds. Without it, those fail on 1, 6 and 9 of 12 unused seeds, and with it on 0, 1 and 3.

**Second fix.** Every newcomer's request is deferred, for 1.25 s less two handshakes, and becomes urgent exactly then. The rule for busy sources is gone: a deferred request leaves at once if the last keyframe is 950 ms old. A newcomer who had to wait starts at layer 1 until its link is measured. Its first keyframe then overflows no narrow link, which saves an urgent downshift and about 100 ms at p99. In a filling class, the upshift uses a keyframe that is due anyway. Recorders never wait.

On real processes, two classes of 60 that fill in 12 s had 11 keyframes, against 19 with b5090c41. That is one run of each, on a shared machine.

| Simulation | Seeds | Keyframes in 10 s, mean and maximum | First frame at p99, ms |
|---|---|---|---|
| `forwarder-crash.yaml`, unscaled | 5 from 720001, and 6 from 760001 | Ten pass, and one has 13 | 1,280 |
| Three classes of 75 that fill in 12 s | 48 | 17.3, 19 → 11.8, 13 | 1,116 → 1,263 |
| The first 34 s of `school-hour.yaml` | 12 | Mean 17.2 → 14.4 | 1,265 → 1,360; worst 1,371 → 1,436 |

| Failed attempt | Result |
|---|---|
| A token bucket that also holds back newcomers past their deadline | 12 keyframes, but downshifts empty it in the school hour, whose p99 rose to 1,490 ms |
| Probes during the wait, in place of layer 1 | Half of the gain at p99 |
| The deadline from the join's `age_ms`, passed to the forwarder | 11.5 instead of 11.7 keyframes, and the same tail. Not worth a field of the protocol |
| A replay of the stored keyframe | Not run: it would show pictures from [before the admission](replay-from-source-off.md) |

**Still open.** That one run. A wait of 1.3 s passed 5 of 5 with a mean of 11.8, but adds 35 ms to the school hour's p99. If every class has 75 members and fills in 12 s, 6 of 48 runs have 13 keyframes. Distant newcomers and downshifts cannot wait, and a publisher starts with two keyframes.

**Cost.** The school hour's median time to the first frame rises from 490 to 619 ms. A newcomer who waited gets the top layer up to 1.5 s later.

**Test.** `TestLimitKeyframesOfConsecutiveJoins`. `TestNewcomersShareKeyframes` accepts 13 keyframes in up to 5 of 12 runs, and no more.

## Newcomers at a fresh keyframe

In three traced runs with 13 keyframes, the extra ones were of two kinds: distant newcomers who cannot wait, and downshifts 0.3 to 0.9 s after a join. Those viewers had found a fresh keyframe, or had no time left to wait, so they started at the top layer.

**An attempt that works, and is not in use.** A newcomer also started at layer 1 if a deferred request would have had to wait, whether or not it made one. On 100 paired unused seeds of three classes of 75, runs with 13 keyframes fell from 10 to 1, and to 2 if only sources with ten viewers or more did so. The first frame took 1,255 ms at p99 throughout. `forwarder-crash.yaml` passed 2 of 3 new seeds with the first form, and 3 of 3 others with the second.

Either form changes when viewers start, and so redraws the eight fixed seeds of two shared-link cases, of which each seed must pass. The first then failed `short-queue`, and the second `fifteen-viewers-fit-in-time`. That is no regression: the latter fails 6 of 500 unused seeds with the rule, and 9 without. A threshold above that case's 15 viewers would only serve its seeds. The rule needs those two cases to judge a rate first.

Without it, `forwarder-crash.yaml` passed 3 of 3 further new seeds, each with 12 keyframes.

**A second attempt, also not in use.** On 100 paired unused seeds of three classes of 75, the first frame took 1,250 to 1,255 ms at p99 in every row.

| A newcomer starts at layer 1 | Runs above 12 keyframes | Fixed seeds of existing tests |
|---|---|---|
| Only after a wait, as now | 11 | All pass |
| Whenever a deferred request would wait | 4 | `short-queue` and `near-base-layers` fail |
| If the source exceeds its sustained rate of keyframes | 5 | `slow-decline` fails; the other tests were stopped then |
| If it has sent keyframes without a pause for 4 s | 7 | Not run |

On 100 other seeds, the second row took 23 such runs to 4. It is no measurable regression on unused seeds: the cases of five viewers, of fifteen and `near-base-layers` fail 1, 3 and 5 of 100, against 2, 1 and 5. But it redraws the tests' seeds, and loosening those tests was [rejected before](../reviews/media.md). Trying further forms until the seeds pass would select for them. The rule therefore waits for a fix of the rare late downshifts on shared links.

Without it, `forwarder-crash.yaml` passed 2 of 3 seeds from 9750001.
