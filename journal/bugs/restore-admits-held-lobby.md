# restore-admits-held-lobby

**Found by** the model tester `verify-lessons-2`, in Chromium. The fix of [restore-admits-into-ended-lesson](restore-admits-into-ended-lesson.md) caused it.

**How it showed.** A stranger waited behind the lobby setting of a revived lesson. A former student's join ended that lesson, and the stranger entered the next one without a teacher.

**Cause.** Only the timeout of an empty lesson applied rule 9.

**Fix.** The end of an empty revived lesson applies it too.

**Cost.** None.

**Test.** `TestEndOfRevivedLessonAdmitsNobodyFromItsLobby`.
