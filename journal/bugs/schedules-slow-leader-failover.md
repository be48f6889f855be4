# schedules-slow-leader-failover

**Found by** the model tester `t4-client`.

**How it showed.** With 240,000 schedules, a killed global leader had a successor after 1.3 to 1.8 s, against 0.6 s with 1,000 and the 0.5 to 0.8 s of docs/guarantees.md. Once, on shared cores, it took 7.2 s and 23 joins were refused.

**Cause.** By reading: the mirror holds encoded records, so a new term decodes, sorts and indexes every schedule before it serves (`decodeState`, `newScheduleBook`).

**Fix.** Every replica decodes and indexes a schedule when it is replicated, and a term takes a copy-on-write clone of that index. [The lesson resource](../lesson-resource.md) has the figures.

**Test.** `TestTermStartDoesNotProcessEverySchedule` counts the allocations of a term's start. `BenchmarkTimetable` times the failover.
