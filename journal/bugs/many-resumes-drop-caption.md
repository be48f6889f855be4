# many-resumes-drop-caption

**Found by** the author of the fix of [resume-drops-caption](resume-drops-caption.md), by reading. The model tester `verify-captions` reproduced it on real processes.

**How it shows.** A teacher pauses and resumes 8 times between recorded speech and the sending of its caption. The caption is acknowledged and delivered, but the recording lacks it. After 7 resumes it has it.

**Cause.** The head keeps 8 periods per role, and a caption may be late without a limit. A larger count only moves the bound, and every commit of the head stores all periods.

**Not tried.** Deciding such a caption when the recording is finished, from all periods in the history.

**Test.** `TestCaptionIsRecordedAfterEightResumes`, an expected failure.
