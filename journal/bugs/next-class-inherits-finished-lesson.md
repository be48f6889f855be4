# next-class-inherits-finished-lesson

**Found by** the model tester `access`.

**How it showed.** A schedule adopted an empty unscheduled lesson, with another class's chat, attendance and lock.

**Cause.** The leader, and the reference model, required only that the lesson had not ended.

**Fix.** The stored head must say that it has members. The leader's own member count lags behind acknowledged joins.

**Cost.** None.

**Test.** `TestScheduleAdoptsNoEmptyLesson`.
