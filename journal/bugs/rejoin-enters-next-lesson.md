# rejoin-enters-next-lesson

**Found by** the model tester `sdk`.

**How it showed.** After a sleep, a student's camera, microphone and screen entered another teacher's lesson without a click.

**Cause.** A rejoin was refused only after `end`. In any other lesson it counted as a newcomer.

**Fix.** A join with `lesson_id` enters only that lesson, and is never redirected. The exception is [a lesson that a restore has lost](restore-revives-earlier-lesson.md).

**Cost.** If all members of an unscheduled lesson expire and it ends, they must press Join.

**Test.** `TestAutomaticRejoinEntersNoLaterLesson`, `TestJoinOfEarlierScheduledLessonIsRefused`, and the lesson model, whose rejoins now also follow a lesson's end.
