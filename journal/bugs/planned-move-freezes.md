# planned-move-freezes

**Found by** a model that read this journal.

**How it showed.** A simulated drain at a round trip of 250 ms froze main tiles for 533 to 567 ms at p99, in 4 of 4 seeds.

**Cause.** A publisher in somebody's main tile handed over at once, so that its viewers get their keyframe early. Its own main tile then had no picture until its publisher's next keyframe, two round trips later.

**Fix.** Forwarders report each viewer's round trip. If those of the publisher and of its own main tile exceed 150 ms together, it waits for a keyframe like any viewer, unless its event loop is late. Means of 8 seeds in the simulator:

| Round trip, ms | 60 | 100 | 160 | 250 | 400 | 560 |
|---|---|---|---|---|---|---|
| Migration freeze at p99 before, ms | 167 | 254 | 367 | 558 | 863 | 1,150 |
| After | 167 | 34 | 34 | 34 | 67 | 554 |

These are gaps in capture time. A moving client still receives nothing for one round trip, and then gets the missed pictures.

**Still open** above a round trip of 500 ms. The keyframe request is then repeated before its answer, and the successor starts at the second keyframe. Even from the first, the pictures would be late. A member who joined under 3 s ago has no reported round trip. The single gaps of real runs in `denied-cpu.md` were not traced.

**Failed attempt.** A new connection for each member above 150 ms has no interruption at all. Off a throttled forwarder at 250 ms, it raised the freeze from 288 to 1,237 ms. The fix has 279 ms there.

**Cost.** Such a move takes 500 ms and a round trip longer, and one more keyframe. Browsers were not measured at these round trips. The fields are additive: with an earlier forwarder or gateway, the publisher hands over at once.

**Test.** `TestDistantSpeakerWaitsForKeyframeUnlessItsForwarderIsLate`, and `TestPlannedMoveKeepsDistantTilesPlaying`, whose case `drain-at-satellite-round-trip` is expected to fail.

**State at 3360fe69.** Above a round trip of 500 ms, a planned move freezes tiles for about one round trip. Simulated on 24 seeds from 8840001, `TestPlannedMoveKeepsDistantTilesPlaying` has 24 of 24 runs.
