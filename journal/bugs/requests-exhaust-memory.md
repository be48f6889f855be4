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

**Test.** `TestScheduleQuotaCountsBytes`.
