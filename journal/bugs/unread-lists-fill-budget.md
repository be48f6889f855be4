# unread-lists-fill-budget

**Found by** the model that fixed [slow-readers-hold-list-slots](slow-readers-hold-list-slots.md), of which it is the remainder.

**How it showed.** In a unit test, six schools leave eight lists of 64 MiB unread. Another school's list beyond one page then gets 503 until one of those responses ends. Pages still work.

**Cause.** A gateway holds each encoded list in memory, within 512 MiB for all schools, until its write times out after a minute. It made no difference whether the reader would ever finish.

**Fix.** The gateway follows each large list's progress. While a school that holds none waits, it ends the largest list whose reader is 3 s behind the rate that completes a list within the minute. A fast start earns no later pause, because the socket's buffer takes megabytes at once. The aborted body has no end, so its reader sees an error.

On real processes, ten callers left lists of 60 MB unread. The next caller got its whole list after 0.6 s, against 503 before. The gateway peaked at 1,379 MB, against 1,298 MB (one run each).

**Rejected.** Temporary files: the disk is finite too, and they would hold attendance outside the erasure. Ending the slowest response: a school on a slow link could never finish an export.

**Cost.** While the budget is full, a reader that pauses for 3 s can lose its list and must repeat the request. Lists that are all read in time can still fill the budget; the next one then gets the documented 503.

**Tests.** `TestUnreadListsOfSixSchoolsBlockNoOtherSchool`, which now writes its lists to connections, `TestListThatCanFinishInTimeIsNotAborted` and `TestSchoolWithUnreadListsAbortsNoOther`.
