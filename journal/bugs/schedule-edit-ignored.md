# schedule-edit-ignored

**Found by** the model testers `lessons` and `connectors`.

**How it showed.** After the midpoint between two periods, a ban in the running one's schedule had status 200 and no effect.

**Cause.** The leader sent the owner only the nearest schedule.

**Fix.** The assignment also has the previous and the next schedule, and the lesson follows the one to which it is bound.

**Cost.** An assignment has up to three policies instead of one. Not measured.

**Test.** `TestEditAppliesWhileNextScheduleIsNearer`, `TestAssignmentFollowsNearestSchedule`.
