# slow-readers-hold-list-slots

**Found by** a model developer, as a cost of the fix of [requests-exhaust-memory](requests-exhaust-memory.md).

**How it showed.** Two callers did not read their lists of 1,001 sessions. A third caller's list got 503 after 5 s. The write timeout ends such a response after a minute, and a caller can repeat it.

**Cause.** A list held one of the gateway's two slots until its response was written, whatever its size.

**Fix.** A list holds its slot only until it is encoded. Its bytes then count against 512 MiB per gateway. A school can start a list while it holds less than a fifth of what the others leave. BigBlueButton's responses are encoded before they are written.

**Rejected.** Ending the slowest response when another list waits: a school on a slow link could then never finish an export.

**Cost.** A gateway can hold 512 MiB and two responses more. The budget is finite: six schools that leave lists of 64 MiB unread make the others use pages.

**Test.** `TestSlowReadersOfLargeListsBlockNoOtherList`, `TestUnreadListsAreBoundedPerCallerAndInTotal`.
