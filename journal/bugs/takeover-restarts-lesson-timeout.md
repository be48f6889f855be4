# takeover-restarts-lesson-timeout

**Found by** a model tester of the clients.

**How it showed.** A locked lesson had been empty for 5 minutes when its owner restarted. After 10.5 minutes a student still got `locked`.

**Cause.** A new owner counted from its load of the roster.

**Fix.** The head stores when the last member left. A new owner continues from there, and ends nothing in its first 10 s. If the roster has a lobby entry, the wait after `end` still restarts, because the end of a wait is not stored and a shorter time would admit a student without a teacher.

**Cost.** The last member's commit also writes the head; not measured. A difference between the two gateways' clocks changes the timeout by as much.

**Test.** `TestNewOwnerContinuesTimeoutOfEmptyMeeting`.
