# keyframe-limits-exceeded

**Partly fixed.** Found by a model that ran the scenarios.

**How it showed.** A publisher sent 20 keyframes in 10 s in `forwarder-crash.yaml`, whose limit is 12, and once 22 in the school hour, whose limit is 21.

**Cause.** Joins, not the crash. A newcomer may start at no earlier keyframe, so each request was urgent, and a filling class got a keyframe every 515 ms.

**Fix.** Once a source has sent about nine keyframes in quick succession, a newcomer's request is deferred for 1 s from the creation of its transport, less twice the duration of its handshake. Distant viewers, who make up the slowest percentile, therefore wait least.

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

**Still open.** The limit of 12. Every wait that meets it breaks the school hour's 1.5 s to the first frame, and real processes add about 0.1 s. Both scenarios have meetings with five joins per second. The next idea is a faster join, which would leave more time for the wait.

**Cost.** The median time to the first frame rises from 476 to 495 ms in the school hour.

**Test.** `TestLimitKeyframesOfConsecutiveJoins`. `TestNewcomersShareKeyframes` is expected to exceed 12, and fails above 18.
