# previous-end-voids-next-ban

**Found by** the model tester `t-record`.

**How it showed.** The class had left, the portal banned a student for the next period, and the first teacher sent `end`. The student joined the next period.

**Cause.** The ban had started the next lesson early, and `end` made that lesson's decisions void.

**Fix.** The end of such a lesson without students keeps its bans, as decisions between lessons. An empty meeting keeps them until 10 minutes after the scheduled start (kept-ban-expires-before-start, `TestBanForNextLessonOutlastsEmptyMeetingBeforeItsStart`). The lesson model has the same rule.

**First version.** The model tester `t-data` showed that it kept a ban that the portal later withdrew from the policy (end-keeps-withdrawn-policy-ban), and lost bans at a second `end`, those of the previous lesson and those of a teacher's token (end-voids-bans). These are fixed.

**Test.** `TestEndsKeepEveryBanOfUnusedLessonExceptThoseOfItsPolicy`, `TestEndByPreviousTeacherKeepsBansOfNextLesson`.
