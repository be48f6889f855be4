# early-ban-expires-before-start

**Found by** the model tester `access`.

**How it showed.** A ban of a student who waited 30 minutes before the start was gone after 10 minutes.

**Cause.** Only a lesson that had had a member was kept until its scheduled start.

**Fix.** Any decision keeps the roster until 10 minutes after the start, including a recording that the API has requested.

**Cost.** Such a roster keeps its assignment for that time.

**Test.** `TestBanBeforeFirstMemberLastsUntilScheduledStart`.
