# stall-before-stop-is-unmarked

**Found by** the model tester `verify-recording-2`.

**How it showed.** A recorder stalled 1.2 s before a stop. The recording lacked that speech, and had no gap in 3 of the 6 lessons that were paused, stopped or disabled.

**Cause.** The [last check](late-pause-is-stored.md) extended a silent recorder's confirmed time by 500 ms. The recorder discarded the frames that it read after the stall, but its segment covered those 500 ms. The rest was below the 1 s from which a loss is marked.

**Fix.** The owner extends the time only for a recorder whose latest check is at most 500 ms old.

**Cost.** If only the recorder's signaling is that late, it discards 500 ms more, within the gap.

**Test.** `TestLastSessionCheckEndsAtTheStartOfASlowCommit`, which had required the extension.
