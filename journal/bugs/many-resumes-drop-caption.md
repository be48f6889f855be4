# many-resumes-drop-caption

**Found by** the author of the fix of [resume-drops-caption](resume-drops-caption.md), by reading. The model tester `verify-captions` reproduced it on real processes.

**How it shows.** A teacher pauses and resumes 8 times between recorded speech and the sending of its caption. The caption is acknowledged and delivered, but the recording lacks it. After 7 resumes it has it.

**Cause.** The head keeps 8 periods per role, and a caption may be late without a limit. A larger count only moves the bound, and every commit of the head stores all periods.

**Failed attempts.** Both replaced the array with a list, and passed the test below.

- Keeping also the periods of the last 60 s only moves the bound. With 8 resumes at intervals of 10 s, the caption was still lost.
- Keeping all periods recorded that caption, but lets one teacher grow the head without a limit. With both roles recorded, the encoded periods took 400 bytes for 8 periods and 50,000 bytes for 1,000. Each commit of the head writes them to the shared store.

**Not tried.** Deciding such a caption when the recording is finished, from all periods in the history, or storing each period under its own key.

**Test.** `TestCaptionIsRecordedAfterEightResumes`, an expected failure.
