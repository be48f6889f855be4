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

## Moves without a deadline

**Fixed** for `galemeet drain`, consolidation and balancing. A member above a round trip of 400 ms opens a new connection, which interrupts nothing. The leader permits that with `AssignedForwarder.allows_slow_move`. The simulator has no operator's drain, so it was measured with a build that sets the field at SIGTERM too, and a termination timeout of 7 s: at 560 ms, the freeze at p99 fell from 561 to 34 ms, on 24 seeds from 7600001.

**Cost.** Such a move takes a handshake, and over 3 s at 560 ms.

**Still open** after SIGTERM, whose deadline the forwarder does not know, and off a forwarder that lacks resources. New connections there, on 8 seeds at 560 ms:

| Move | Freeze at p99 by adoption, ms | By new connections |
|---|---|---|
| SIGTERM, killed after 3 s | 563 | 950, although the frozen time falls from 343 to 31 s/h |
| Killed after 4, 5 or 7 s | 563 at 7 s | 34 |
| Throttled to 30% | 1,483 | 1,629 |

**Test.** `TestDistantMemberMovesByNewConnectionIfItsForwarderCanWait`, `TestOnlyDrainWithoutTerminationAllowsSlowMove`.
