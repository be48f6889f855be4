# deposed-leader-refuses-imported-link

**Found by** the model tester `core-9`.

**How it showed.** The global leader was cut off from all nodes but one gateway. Its successor acknowledged an import into a meeting with a running unscheduled lesson. At that gateway, the new link got a final `meeting_ended`: 96 of 836 links, in 4 of 12 rounds.

**Cause.** A leader answers an unknown lesson ID with the meeting's unscheduled assignment. It [confirms its leadership](deposed-leader-answers.md) before an error but not before an assignment, and this assignment also says that the named lesson does not exist.

**Fix.** It confirms that answer too, for joins and for the API's lookups. The same script then had no wrong answer for 839 links.

**Cost.** One quorum round trip for a new session that names a lesson and gets the unscheduled one. Not measured. Resumes are exempt, because those of every unscheduled lesson would pay it in a failover. [Their owner checks them](deposed-leader-expires-resume.md) instead.

**Test.** `TestDeposedLeaderSubstitutesNoLessonForAnImportedOne`.
