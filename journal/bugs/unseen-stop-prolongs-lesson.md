# unseen-stop-prolongs-lesson

**Found by** `TestLessonsMatchModelUnderFaults`, seed 266 of its first version.

**How it showed.** An empty lesson without a setting, mute, permission, ban or chat lasted 10 minutes, not 10 s.

**Cause.** `HasLessonState` counted an expired session with a stop that its client had not seen, also one of an earlier lesson.

**Fix.** Stops outlive a lesson, so such a session keeps only the meeting (`HasJoinRefusals`).

**Cost.** Not measured.

**Test.** `TestUnseenStopKeepsMeetingButNotLesson`.
