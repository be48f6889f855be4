# many-resumes-drop-caption

**Found by** the author of the fix of [resume-drops-caption](resume-drops-caption.md), by reading. The model tester `verify-captions` reproduced it on real processes.

**How it shows.** A teacher pauses and resumes 8 times between recorded speech and the sending of its caption. The caption is acknowledged and delivered, but the recording lacks it. After 7 resumes it has it.

**Cause.** Only the head had periods. It keeps 8 periods per role, and a caption may be late without a limit. A larger count only moves the bound, and every commit of the head stores all periods.

**Failed attempts.** Both replaced the array with a list, and passed a test with 8 resumes at intervals of 1 s.

- Keeping also the periods of the last 60 s only moves the bound. With 8 resumes at intervals of 10 s, the caption was still lost.
- Keeping all periods recorded that caption, but lets one teacher grow the head without a limit. With both roles recorded, the encoded periods took 400 bytes for 8 periods and 50,000 bytes for 1,000. Each commit of the head writes them to the shared store.

**Fix.** The commit that removes a period from the head stores it under a key of its own, until the lesson ends. The owner decides against the periods of both places.

**Rejected.** Deciding at the finish needs every period's versions in the history, and the same rule in a second place.

**Cost.** From the ninth period of a role, each resume writes one more key, with about 25 bytes per period by the figures above. An earlier build ignores these keys. Speed was not measured.

**Tests.** `TestCaptionIsRecordedAfterManyResumes`, `TestNewOwnerLoadsRecordingLogUntilItsDeletion`. The tester's case passes on real processes.
