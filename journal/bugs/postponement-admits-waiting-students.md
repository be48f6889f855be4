# postponement-admits-waiting-students

**Found by** the model tester `lessons`.

**How it showed.** Between the DELETE and the PUT of a move, a waiting student started a lesson without a teacher or policy.

**Cause.** The deletion released the lobby, and an added schedule applied only from its start.

**Fix.** A wait stores that its schedule required a teacher, and so does a running lesson. A lesson's own schedule applies as soon as it is added. The documented order is now PUT, DELETE, which also covers a student who arrives between the two.

**Cost.** After a real cancellation, those who wait stay until a teacher joins or their token expires. Not measured.

**Test.** `TestPostponementKeepsStudentsWaiting`, `TestScheduleAddedToRunningLessonAppliesBeforeItsStart`, `TestScheduleInAssignmentHoldsNewcomersUntilItIsRemoved`.
