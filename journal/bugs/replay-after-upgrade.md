# replay-after-upgrade

**Found by** the model tester `tester-store`, as a regression of the fix of replay-skips-events.

**How it showed.** After an upgrade, a replay since now repeated 10,061 of 26,061 events.

**Cause.** A block of 476af7e has no queue time, and counted as recent. For three days every replay would have repeated nearly the whole queue, ahead of live events.

**Fix.** Such blocks are searched by their events, and the scan starts 31 records before the result. Among them, only over 15,000 consecutive delayed events can still hide a match; 476af7e needed a few hundred.

**Test.** `TestReplayFindsItsStartAmongBlocksOfEarlierRelease`.
