# second-takeover-replays-caption

**Open. Found by** the model that fixed [slow-clock-shifts-caption-audience](slow-clock-shifts-caption-audience.md), by reading. A unit test shows it; it was not run on real processes.

**How it shows.** A gateway with a slow clock takes a meeting over, and withholds a caption from a member who joined during its speech. After a second takeover within 20 s, that member's resume gets it.

**Cause.** The first owner's conversion of the join's time is only in its memory. The second sees a join that is later than the caption's commit, and takes the member for an earlier one.

**Not tried.** Storing each caption's clock offset should fix it. Withholding every such caption instead would take the replay from all members who were present.

**Test.** `TestReplayWithholdsCaptionOfSpeechBeforeJoinAfterSecondTakeover`, expected to fail.
