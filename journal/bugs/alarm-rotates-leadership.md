# alarm-rotates-leadership

**Found by** a model review.

**How it showed.** In a test with three store members and a quota alarm, the leader resigned after 20 failed starts of its term. Each successor would too.

**Cause.** An alarm refuses the writes of all members, but counted as a fault of the leading replica.

**Fix.** Starts that fail during an alarm do not count.

**Test.** `TestStoreAlarmCausesNoResignation`.
