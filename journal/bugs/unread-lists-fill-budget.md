# unread-lists-fill-budget

**Open.** Found by the model that fixed [slow-readers-hold-list-slots](slow-readers-hold-list-slots.md), of which it is the remainder.

**How it showed.** In a unit test, six schools leave eight lists of 64 MiB unread. Another school's list beyond one page then gets 503 until one of those responses ends. Pages still work.

**Cause.** A gateway holds each encoded list in memory, within 512 MiB for all schools. No further fix was attempted.

**Test.** `TestUnreadListsOfSixSchoolsBlockNoOtherSchool`, expected to fail.
