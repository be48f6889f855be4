# added-schedule-ignored

**Found by** the model tester `tester-lessons`.

**How it showed.** A period that was added before the one to which a running lesson was bound had no effect, and the two classes shared one lesson (`added-schedule-merges-lessons`). An unscheduled lesson ignored a first schedule whose start was over 15 minutes before its own.

**Cause.** A lesson looked for another schedule only after the deletion of its own.

**Fix.** Until its schedule starts, a lesson follows the one nearest to its beginning. A lesson without any takes an earlier one.

**Cost.** Not measured.

**Test.** `TestScheduleAddedBeforeBoundOneBindsLesson`, `TestFirstScheduleWithPastStartBindsLesson`.
