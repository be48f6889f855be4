# ban-exposes-previous-chat

**Found by** the model tester `tester-second`.

**How it showed.** After a ban of the last student, an admitted early class entered the running lesson, read its chat and escaped its own schedule's bans.

**Cause.** Nothing started the next lesson early after such a ban, because that would have lifted it.

**Fix.** A newcomer's admission starts the next lesson. The previous lesson's bans are stored in it, and hold until its scheduled start.

**Failed attempts.** The fix of `previous-teacher-ends-next-lesson` could keep the ban or start the lesson, but not both.

**Cost.** One additive field in the participant's record, which an older release ignores. The retained bans are not in the teachers' list, and the oldest are dropped if they exceed one commit (thousands). Not measured.

**Test.** `TestEarlyClassInheritsNothingAfterBanOfLastStudent`, `TestBansHoldUntilScheduledStartAfterBanOfLastStudent`.
