# early-class-reads-previous-chat

**Found by** the model tester `tester-lessons`.

**How it showed.** An early class read the previous class's chat, and its schedule's ban did not apply. With the same cause, a returning teacher's ban was deleted at the start (`returning-teacher-keeps-class-waiting`), and the previous absence policy refused the next class (`previous-end-refuses-next-class`).

**Cause.** The first fix of `ban-starts-next-lesson` let any chat or restriction keep a lesson open until the next start.

**Fix.** In the last 15 minutes, a lesson without students is over again. Beside teachers, the first newcomer, action or chat message starts the next one. An immediate start was rejected: an `end` or a leave would add false attendance.

**Cost.** Two additive fields in the head. Not measured.

**Test.** `TestEarlyClassInheritsNothingFromClassThatHasGone`, `TestDecisionAfterClassHasLeftBelongsToNextLesson`, `TestEmptyLessonEndsBeforeNextStart`.
