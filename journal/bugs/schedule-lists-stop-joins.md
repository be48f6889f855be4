# schedule-lists-stop-joins

**Found by** the model tester `t4-client`.

**How it showed.** With 240,000 schedules, 600 schools each sent one `GET /v1/schedules` with a prefix token, and repeated it after a 503. For 30 s nearly every new meeting's join was refused, and the leadership was transferred 3 to 5 times.

**Cause.** Each list compared every schedule with the prefix, for about 12 ms under the term's mutex, also after its request had expired.

**Fix.** Within each start, a list seeks to its prefix and skips the rest. That does not help if most starts differ, so a list with a prefix also runs outside the mutex, on a copy-on-write snapshot. Such lists run one at a time, and an expired one is dropped.

| Real processes on 4 cores | Refused joins | Transfers | Lists |
|---|---|---|---|
| Before | 134 of 150 | 3 | 108 of 600 answered in 32 s |
| After | 0 of 11 | 0 | All within 3 s |
| After, with 240,000 different starts | 0 of 84 | 0 | All within 18 s, after 582 answers of 503 |

**Cost.** The first commit of a schedule after such a list copies up to 2 MB of pointers.

**Test.** `TestListOfOneSchoolSkipsOtherSchools` fails without the seek, and `TestScheduleSnapshotIgnoresLaterCommits` without the copy. `TestSchedulePageEqualsFilteredList` compares the pages with a plain filter. Only the last run above shows that the search leaves the mutex free.
