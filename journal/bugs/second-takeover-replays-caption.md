# second-takeover-replays-caption

**Found by** the model that fixed [slow-clock-shifts-caption-audience](slow-clock-shifts-caption-audience.md), by reading. A unit test shows it; it was not run on real processes.

**How it shows.** A gateway with a slow clock takes a meeting over, and withholds a caption from a member who joined during its speech. After a second takeover within 20 s, that member's resume gets it.

**Cause.** The first owner's conversion of the join's time is only in its memory. The second sees a join that is later than the caption's commit, and takes the member for an earlier one.

**Fix.** Each caption stores its owner's `ClockLag`, and each session how far its join's time is ahead of its owner's clock. Every owner computes the audience from those. The second field replaces the map of join times in memory: the lag alone misses a member who joined after the first takeover. Withholding every such caption instead would take the replay from all members who were present.

**Cost.** Two fields per stored caption and one per session. Earlier records have zeros, which convert nothing.

**Test.** `TestReplayWithholdsCaptionOfSpeechBeforeJoinAfterSecondTakeover`, with a join before and after the first takeover.
