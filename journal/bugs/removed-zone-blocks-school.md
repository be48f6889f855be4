# removed-zone-blocks-school

**Found by** the model tester `core-6`.

**How it showed.** After the removal of a zone, `create` failed for its schools, and every edit of its schedules got 400.

**Cause.** Each write validated the schedule's zone, also one that it had not set. By reading, such a schedule also reserved nothing.

**Fix.** Only a zone that a request sets is validated. A removed zone's lessons reserve in the first home zone.

**Test.** `TestScheduleOutlivesItsRemovedZone`.
