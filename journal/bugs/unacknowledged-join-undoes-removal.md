# unacknowledged-join-undoes-removal

**Found by** the model tester `sdk`.

**How it showed.** A page whose join was committed but not acknowledged returned after a removal or an `end`, with its camera on.

**Cause.** Its renewed session ID counted as a new join, and the checks of a rejoin needed a `lesson_id`.

**Fix.** A session stores its lesson. A renewal of a session is checked as that session's automatic rejoin. The owner keeps a roster for 10 minutes if a client may have missed its acknowledgement, and a renewal from before the change of the open lesson is refused. Both clients give up a join in the lobby after 10 minutes without contact.

**Rejected.** Turning the sources of every old renewal off would mute those who join during an outage of the store.

**Cost.** A join that stays unanswered for 10 s across the change of the open lesson needs another click.

**Test.** `TestRenewalOfUnacknowledgedJoinUndoesNoLaterAction`, `TestUnacknowledgedJoinEntersNoLaterLesson`, `TestJoinOfEarlierScheduledLessonIsRefused`, `TestWaitingJoinReportsItsAgeAndEndsAfterLongOutage`, `rejoin.test.js`.
