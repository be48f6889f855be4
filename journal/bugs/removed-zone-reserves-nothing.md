# removed-zone-reserves-nothing

**Found by** the model tester `core-7`, before a release.

**How it showed.** The schedules of a removed zone reserved no capacity, and started no overflow zone.

**Cause.** The division of the due schedules' scan into steps dropped its call of `selectReservationZone`. The test called that function itself, and so still passed. No other unexported function is called only by tests.

**Fix.** The scan calls it again.

**Test.** `TestScheduleOutlivesItsRemovedZone` now checks the reservation.
