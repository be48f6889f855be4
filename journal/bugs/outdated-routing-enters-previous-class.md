# outdated-routing-enters-previous-class

**Found by** the model tester `verify-lessons-3`, on real processes, after a lead of the model tester `core-8`.

**How it showed.** The portal added the open lesson and got 200. A student who then opened a plain link entered the previous class without an admission, and got its chat.

| Trigger | Joins that went wrong |
|---|---|
| The student's gateway loses the global leader's packets for 0.4 s, while its call for an earlier student is in flight | 5 of 5 |
| The same with a token that names a lesson which is imported meanwhile. It got `meeting_ended` | 5 of 5 |
| The student's gateway still reaches a deposed leader, whose successor has stored the edit | 7 of 36 |

**Cause.** The owner [repeats the routing](stale-owner-admits-banned-student.md) if the stored assignment is newer than the one that decided it. It took its own epoch for that one. If the leader's selection preceded an edit that the owner already had, both epochs were equal, and the owner trusted the selection.

**Fix.** The join carries the epoch of the leader's answer, in `ProxyFrame.assignment_epoch`. A join that has shared a call and did not get its named lesson asks once more, because no owner can detect that case.

**Failed attempt.** Repeating every shared call for a plain link fixed the first trigger, but not the deposed leader. It also doubled the calls of a burst.

**Cost.** One more call for concurrent joins that name an absent or unscheduled lesson. The simulator omits it, because its joins resolve no lesson.

**Tests.** `TestRoutingThatPrecedesAddedLessonLeadsNobodyIntoPreviousOne`, `TestJoinAfterImportTakesNoResultFromEarlierCall`.
