# edit-drops-bans-of-early-lesson

**Found by** seed 3375 of `TestLessonsMatchModelUnderFaults`.

**How it showed.** An empty lesson that had begun early ended at an edit of its schedule, 6 minutes after the start. Its bans were due to hold for 10.

**Cause.** The timeout used `isProvisional`, which an edit after the start turns off.

**Fix.** It depends only on the scheduled start, so a move prolongs it.

**Test.** `TestEditAfterStartKeepsBansOfEmptyEarlyLesson`.
