# previous-teacher-ends-next-lesson

**Found by** the model tester `tester-second`, in the fix of `early-class-reads-previous-chat`.

**How it showed.** The previous teacher's departure or `end` (`last-chat-closes-open-lesson`) closed a lesson that had started early. Actions after the removal of the last student were lost (`removal-voids-preparation`). A banned student with an admission entered the running lesson (`admitted-banned-student-enters`, a regression of that fix).

**Cause.** A teacher who stayed counted as the next lesson's own. Joins, bans and actions had different conditions for an early start.

**Fix.** The head records that no teacher has joined yet. Before the scheduled start, those departures refuse nobody. The conditions agree.

**Fixed later.** `ban-exposes-previous-chat`, `last-student-refuses-next-class`, and this fix's regression `previous-teacher-voids-next-ban`.

**Cost.** One additive field in the head. Not measured.

**Test.** `TestDepartureOfPreviousTeacherDoesNotRefuseEarlyClass`, `TestEndAfterLastChatKeepsNextLessonOpen`, `TestDecisionAfterRemovalOfLastStudentBelongsToNextLesson`, `TestAdmissionDoesNotLiftBanAfterClassHasLeft`.
