# schedule-reserves-too-little

**Found by** the model tester `overflow`.

**How it showed.** After one early student, 28 of 45 scheduled members were refused. Under a new leader, 38 of 112 were.

**Cause.** The reservation ended when the meeting existed, and assumed 1,500 kbps per member until the first join.

**Fix.** The missing members stay reserved until the start has passed and most are present. Their cost starts from the meeting page's layout and follows the load reports.

**Cost.** On an idle fleet, schedules of clients with smaller layouts reserve more than they use. Not measured.

**Test.** `internal/globalcontroller/core/schedule_reservation_test.go`.
