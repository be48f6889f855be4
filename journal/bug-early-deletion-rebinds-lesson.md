# early-deletion-rebinds-lesson

**Found by** a model's review of changed tests: 9e817d8 added a delay of 10 s to two tests, which hid this regression. Not reproduced with real processes.

**How it showed.** A lesson whose schedule is deleted in its first 10 s is bound to a neighbouring schedule that starts within 15 minutes. With a later neighbour, it gets that one's policy and does not end at that one's start. With an earlier neighbour, a move that deletes first ends the students' sessions.

**Cause.** For `moveTimeoutMs`, `matchSchedules` clears `PreviousStartUnixMs` and `NextStartUnixMs`, because the lesson may have begun between the two calls of a move. `findMovedStart` then takes the neighbour for the moved schedule.

**Fix.** None: the bug is open, and no fix was attempted.

**Test.** `TestEarlyDeletionDoesNotBindLessonToNextShortPeriod` and `TestSmallMoveKeepsLessonInEitherOrder/after_a_short_period_without_delay`, both marked as expected to fail.
