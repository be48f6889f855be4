# join-during-move-splits-lesson

**Found by** the model tester `tester-lessons`.

**How it showed.** A lesson that began between the two calls of a move lost its bans and chat at the new start.

**Cause.** It stored the new start as that of the next lesson.

**Fix.** If its own schedule is deleted in its first 10 s, a lesson ignores the neighbors that it stored.

**Cost.** In those 10 s, a deletion binds the lesson to another period that starts within 15 minutes. The stored schedules cannot tell the two cases apart.

**Test.** `TestLessonThatBeginsDuringMoveFollowsNewStart`.
