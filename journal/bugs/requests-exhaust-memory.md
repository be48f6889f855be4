# requests-exhaust-memory

**Found by** the model tester `overload`, with real processes on one machine.

## Lists

**How it showed.** One school requested its 240,000 schedules from 100 connections, and the gateway grew beyond 12 GB. Two requests at a time whose responses were not read took 5.7 GB.

**Cause.** Each list was bounded, but not their sum. A request's slot was released before its response was written.

**Fix.** A list that exceeds 1,000 items, or 1 MiB of schedules, needs one of a gateway's two slots for large lists. A school gets one. It waits for up to 5 s, and otherwise gets 503. All slots are held until the response is written, also for BigBlueButton and teachers' downloads. The gateway's peak was then 963 MB.

**Rejected.** Streaming: a failure after the first page could not change the status, so a partial list would look successful.

**Cost.** A large list of the history reads its first page twice. [Slow readers held the slots](slow-readers-hold-list-slots.md). The export of a lesson with over 250,000 captions is refused.

**Test.** `TestLargeListsInMemoryAreBoundedPerCallerAndInTotal`, `TestPageOfLargeSchedulesIsCompleteAndCountsAsLargeList`, `TestLeaderTruncatesLargeScheduleList`, `TestExportOfManyCaptionsIsLargeList`, `TestUnreadResponseHoldsItsSlot`.

## The timetable

**How it showed.** With the permitted 100 bans of 128 bytes in each lesson, the leader exceeded 4 GB at 4% of one school's quota.

**Cause.** The quota counted lessons, not bytes.

**Fix.** A lesson counts once more for each 256 bytes of its record. The tester's runs needed about 6 bytes of memory per byte of record, and 2.9 KB for a lesson without a policy. A change that enlarges a lesson needs quota too.

**Wrong guess.** Bytes alone were not enough: with 100 bans of 2 bytes, the leader reached 4 GB at 359,000 lessons. Each ban now counts 16 bytes more.

| Lessons of one school, one run each | Stored | Leader's anonymous memory |
|---|---|---|
| 100 bans of 128 bytes; the quota is now 21,500 | 24,010 | 1.9 GB |
| 100 bans of 2 bytes; the quota is 138,900 | 138,040 | 1.7 GB |
| A title of 195 bytes, about the largest that counts once | 1,200,000 | 4.7 GB |

The last row exceeds the 4 GB that was documented for 1.2 million lessons, and the docs now state it. Counting such a lesson twice would keep a week of 1.2 million titled lessons out of one school's quota.

**Cost.** A timetable that is already over the new limit opens whole, but takes no additions.

**Test.** `TestScheduleQuotaCountsBytes`. `TestSchoolThatFillsItsQuotaWithLargestPoliciesFitsDocumentedMemory` repeats the tester's import on real processes until the quota refuses it, and bounds every global controller's resident memory by the same 4 GB.

### At the documented limits

One school imported until its quota refused it, and then the operator until the cluster's limit did. Real processes of e29937d4 on four shared vCPUs, one run per row. The figures are the peaks of the leader's anonymous memory, read after each request.

| Lessons | School's quota | Cluster's limit | Another school's joins and raised hands beyond 5 s |
|---|---|---|---|
| 100 bans of 128 bytes | 21,490: 1,625 MB | 43,050: 3,262 MB | 0 of 388 |
| A title of 195 bytes | 1,250,000: 4,497 MB | 2,500,000: 8,906 MB | 0 of 2,431 |

With the mapped database, the leader ended at 3,869 and 10,177 MB, and its followers at up to 2,613 and 6,519 MB. The docs had stated no memory for the cluster's limit, and now do.

**The refusal is right.** The tester's 120,000 lessons with the largest policy would need about 9 GB for one school. A school with 1,000 lessons a week can store 21 weeks of them, each with 100 bans of the longest ID. A refused request names the quota, and took under 100 ms.
