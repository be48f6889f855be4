# restore-admits-into-ended-lesson

**Found by** the model tester `clients-7`, in Chromium. It is what remained of [restore-revives-earlier-lesson](restore-revives-earlier-lesson.md).

**How it showed.** A backup was taken during a lesson that then ended. After its restore, the next class entered that lesson and read its chat, and the new teacher downloaded both classes' attendance. BigBlueButton's `create` and `join` did the same.

**Cause.** Only an automatic rejoin from a lost lesson ended a revived one.

**Fix.** A revived unscheduled or platform's lesson continues only if a member returns: by a resume, an automatic rejoin, or a new join within 10 minutes of its last join or message. Any other join that would enter waits for that. Once the restored members have expired, it ends the lesson instead. The head stores the state in the additive field `revived`, so it survives a takeover.

**Rejected.** Ending every revived lesson whose members expire: a class that returns a minute late would lose its bans. Applying this to scheduled lessons: their IDs name one class, and their prepared decisions must hold.

**Cost.** A newcomer waits up to 15 s longer after a restore, and each revived lesson takes one more commit. The platform's link that ends a revived lesson names it, so that person must open the platform's link again. If the same teacher starts the next class within those 10 minutes, it still continues the lesson.

**Test.** `TestNextClassEntersNoRevivedLesson`, `TestRevivedLessonContinuesWithItsMembers`, `TestRevivedScheduledLessonEndsOnlyIfPlatformHasCreatedIt`.
