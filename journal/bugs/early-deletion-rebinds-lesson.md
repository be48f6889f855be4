# early-deletion-rebinds-lesson

**Found by** a model's review of changed tests: 9e817d8 added a delay of 10 s to two tests, which hid this regression.

**How it showed.** A lesson whose schedule was deleted in its first 10 s was bound to a neighbouring schedule that starts within 15 minutes. It got that one's policy, or its students' sessions ended.

**Cause.** The owner could not tell a neighbouring period from the new start of a move, so it took every neighbour for one.

**Fix.** The leader stores when each start was added. Only a start that was added after the lesson's own and at most 15 minutes before the lesson began can be the other half of a move. The first version allowed 10 s, and the model tester `t-data` showed that a slower move then split the lesson (slow-move-splits-new-lesson, `TestLessonThatBeginsLateInMoveFollowsNewStart`).

A further period that is added in the same way has the requests of a move. A later start that was added over 10 s before the lesson therefore counts as a move only if it keeps the policy. With the same policy the requests are the documented move. An earlier start stays a move, because it has passed and its restrictions would otherwise never apply.

**Cost.** If a lesson begins during a slow move that also changes the policy, the new start replaces it.

**Lesson model.** 11 of seeds 0 to 3999 failed before. 2 failed after this and the following changes, and none of 4000 to 4999.

| Seeds | Cause |
|---|---|
| 3375, 3790 | edit-drops-bans-of-early-lesson.md, next-lock-refuses-admitted-student.md |
| 2102 | One edit bans a waiting viewer and ends the lesson. The ban is then void, so `removed` is right. The model is corrected |
| 1028, 2398, 3636, 3961 | The model dropped the bans of a lesson that began early before 10 minutes after its start. Corrected |
| 2796 | The model dropped a setting that was made between two lessons. Corrected |
| 3120 | Passes with those corrections. Not examined |
| 3747, 3785 | Still fail; see open-bugs.md |

**Test.** `TestEarlyDeletionDoesNotBindLessonToRecentlyAddedPeriod`, `TestLessonThatBeginsDuringMoveGetsRestrictionsOfNewStart`, `TestSlowMoveMayReorderBannedIDs`, `TestEarlyDeletionDoesNotBindLessonToNextShortPeriod`, `TestSmallMoveKeepsLessonInEitherOrder`, `TestAssignmentHasTimeOfFirstWriteOfEachStart`. `TestLessonThatBeginsDuringMoveFollowsNewStart` now adds its two starts in two calls, as a move does.
