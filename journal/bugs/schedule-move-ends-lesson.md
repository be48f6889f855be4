# schedule-move-ends-lesson

**Found by** the model tester `lessons`.

**How it showed.** Without a teacher, a move of 2 minutes evicted the class and deleted bans and chat. With one, so did the order PUT, DELETE.

**Cause.** Any changed start closed a lesson without a teacher, and `TestLaterScheduleEndsLessonWithoutTeacher` asserted that against the documents. Between PUT and DELETE, the new start looked like the next period.

**Fix.** A lesson stores its schedule and the adjacent starts. If its schedule is deleted, it takes one within 15 minutes that is not adjacent. Such a start beside the stored one counts as the next lesson only after 10 s.

**Failed attempt.** The first version let newcomers wait from 15 minutes before any next start. With periods of 10 minutes that kept a class out of its own lesson, so the next start must also be the nearest.

**Cost.** A new lesson that is scheduled for the present, within 15 minutes of the running one's start, begins up to 10 s late. Not measured.

**Test.** `TestSmallMoveKeepsLessonInEitherOrder`, `TestDeletionDoesNotBindLessonToNextShortPeriod`, `TestOpenLessonNeedsNoTeacherUntilItIsEnded`.
