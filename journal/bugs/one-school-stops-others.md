# one-school-stops-others

**Found by** the model tester `overload`, with real processes on one machine.

| Trigger | Effect on another school | Cause | Fix |
|---|---|---|---|
| 50,000 teachers' tokens per second | 47 of 50 reads of attendance failed | Each token has an audit record, and every read waits for the ingester | A gateway issues one school 1,000 per second, after a burst of 2,000. A request waits for up to 5 s |
| 100 readers of an audit log of 100,000 records | 21 of 25 reads failed | They held all 8 connections to the database, and the processors | A school runs 4 queries at once, and [one large list](requests-exhaust-memory.md) |
| 20 teachers alone in meetings that declare 3,000 | An idle fleet refused 48 of 60 new meetings | Half of each declaration counted as imminent, outside the quota of schedules | What only the declarations of meetings above 50 support takes at most half of the capacity that schedules leave |

A meeting token names no school, so all large declarations share that half. Afterwards no request of the other school failed in any of the three runs.

**Rejected.** Letting a request for tokens wait for the ingester: tokens would then depend on the history database.

**Cost.** The rate of tokens is per gateway, so a school that uses over 20 gateways at once can still outrun the ingester. Large meetings that together declare more than the fleet holds no longer keep new meetings out before their members arrive.

**Test.** `TestTeacherTokensOfOneSchoolArePaced`, `TestQueriesOfOneSchoolLeaveConnectionsToOthers`, `TestLargeDeclarationsWithoutMembersLeaveCapacityToOthers`.
