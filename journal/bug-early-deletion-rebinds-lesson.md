# early-deletion-rebinds-lesson

**Found by** a model's review of changed tests: 9e817d8 added a delay of 10 s to two tests, which hid this regression.

**How it showed.** A lesson whose schedule was deleted in its first 10 s was bound to a neighbouring schedule that starts within 15 minutes. It got that one's policy, or its students' sessions ended.

**Cause.** The owner could not tell a neighbouring period from the new start of a move, so it took every neighbour for one.

**Fix.** The leader stores when each start was added. Only a start that was added after the lesson's own and at most 15 minutes before the lesson began can be the other half of a move. The first version allowed 10 s, and the model tester `t-data` showed that a slower move then split the lesson (slow-move-splits-new-lesson, `TestLessonThatBeginsLateInMoveFollowsNewStart`).

**Still open.** A further period that is added in the same way has the requests of a move, and is taken for one. `TestEarlyDeletionDoesNotBindLessonToRecentlyAddedPeriod` is expected to fail. Not tried: requiring a move to keep its policy.

**Test.** `TestEarlyDeletionDoesNotBindLessonToNextShortPeriod`, `TestSmallMoveKeepsLessonInEitherOrder`, `TestAssignmentHasTimeOfFirstWriteOfEachStart`. `TestLessonThatBeginsDuringMoveFollowsNewStart` now adds its two starts in two calls, as a move does.
