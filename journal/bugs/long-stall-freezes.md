# long-stall-freezes

**Partly fixed.** Found by a model developer, while fixing denial-rule-freezes-base-layers.

**How it showed.** A host that stalled for 250 to 390 ms froze some tiles for 0.2 to 0.5 s.

**Causes.** The first guess was that such a stall leaves nothing of a picture's deadline. Traces of each service showed timely pictures that the forwarder discarded or delayed.

| Cause | Fix |
|---|---|
| The governor took the backlog to be the lateness times the delivered rate. A loop that caught up at 2.8 times its layers' rate shed every layer, and requested keyframes | The backlog is at most the lateness times the layers' rate |
| A tile on a late loop skipped 300 ms to such a keyframe, although its link could drain them | Only the link decides |
| So did a tile whose relay delivered 300 ms between two allocations | It keeps them until the next allocation |
| After a short skip, the keyframe counted as new, and waited behind the other tiles until it was late | It keeps its age |
| From 400 ms of backlog, service by priority starved the last tiles until they paused | The oldest packet goes first while the link drains the backlog |

Base-layer freezes in the simulator, without the third fix:

| Workload | Before | After |
|---|---|---|
| 55 s of `school-hour.yaml --scale 0.45 --cpu-factor 8 --stall 50ms`, seeds 1 to 12 | 29 | 10 |
| 68 class members on a loop at 60%, stalls of up to 340 ms, 12 seeds that were used for tuning | 62 | 4 |
| Links at 82%, stalls of 350 and of 370 ms, 4 seeds each | 30 | 0 |

One of 30 further seeds of the last row has one freeze.

**Cost.** None measured: `random-links.yaml` and `unstable-links.yaml` at scale 0.5 fail on 0 and 4 of 9 seeds, before and after.

**Still open.** Of 8 examined freezes of the first row, 7 follow stalls of 292 to 328 ms. A loaded loop then needs up to 150 ms more to reach its last viewer, and a loss adds a round trip.

After the fixes of [full-school-hour-freezes](full-school-hour-freezes.md), 10 of 14 seeds of a similar workload (`--scale 0.6 --cpu-factor 8 --stall 50ms`) froze, mostly after stalls of 280 to 410 ms. Deferred services had already held those pictures for up to 100 ms.

**What is impossible.** Five late pictures in a row are a freeze. The fifth picture that waits for a stall of S ms has waited at least S − 167 ms at its end. It can be decoded only behind the other four, and none may lose a layer outside a keyframe. If the layers take the share u of the link, the five need 167 u ms. So the tile freezes once S exceeds 400 + 167 (1 − u), which is at most 567 ms on any link. The model tester `t-media` confirmed that bound. The formula's 425 ms at u = 85% holds only for one tile with pictures of mean size, no keyframe among the five and no token bucket. Neither bound explains the observed freezes after 292 to 328 ms, so those are not shown to be unavoidable.

**Test.** `TestTilesCatchUpAfterAStall`, `TestBacklogThatArrivesBetweenAllocationsIsNotSkipped`. The open part: `TestKnownBugsOfOverloadAndFailover/narrow-links-on-stalling-host`, whose stalls also exceed these bounds.

**State at 3360fe69.** A loaded host that stalls for about 300 ms or withholds CPU time freezes some tiles for 0.2 to 0.5 s.
