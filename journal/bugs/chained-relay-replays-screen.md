# chained-relay-replays-screen

**Found by** the model tester that checked the fix of [screen-replay-before-admission](screen-replay-before-admission.md).

**How it showed.** In a meeting on 4 loops, 30 newcomers subscribed together to screens that no loop relayed yet. In 3 of 4 runs they got pictures from before their admission (1 to 26 per run).

**Cause.** The middle loop of a two-hop relay reported the end of its own log, which was still empty. The next loop then took a log with only the keyframe for complete. The same happened when the middle loop had lost a whole slide.

**Fix.** For a screen, a relaying loop passes on the status of the publisher's loop, with its age in 8 more bytes that earlier releases ignore. A status without a sequence number confirms nothing. The messages of cameras and microphones are unchanged.

**Cost.** Behind several hops, a newcomer waits longer for the replay of an unchanged screen. Behind a forwarder of an earlier release, it waits for a new keyframe. Neither was measured.

**Test.** `TestReplayNoReplacedSlideThroughNewChainedRelay`, and the case `two hops` of `TestReplayNoReplacedSlideFromPartlyRelayedLog`. `TestReplayCurrentSlideThroughChainedRelay` shows that the current picture is still replayed.
