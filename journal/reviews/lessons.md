# Changed tests of lessons, platforms and pages

The model tester `verify-lessons` read the changes since b5090c41 against the rules in `docs/lessons.md`. None had to be restored. The model passed 1,000 new seeds, from 77000000.

## The reference model

| Change | Verdict |
|---|---|
| A deleted lesson that is not running takes no member | Stricter: rule 10. The old rule was the bug |
| An automatic rejoin enters only its own lesson, and ends instead of moving | Stricter: rules 6 and 11. The generator now also rejoins after the lesson's end and removal |
| Only a lesson with members is adopted, and not by an earlier period | Rule 4. The old rule gave the next class a finished lesson |
| A deleted lesson is kept only while no other lesson has members (after failing seeds) | Right. The product and the document changed with it, and the lesson's IDs and joins stay checked |
| A teacher who names an ended lesson gets the open one (after a failing seed) | Right: rule 3. The model had skipped it |
| A second adoption repeats no lifted restriction (after a failing seed) | Right: "applies its policy like an edit". An ending clears that state |
| The lobby's minute counts from when the lesson is over | Equal for a removed lesson, and new for a deleted one |

The generator never deletes all schedules, and its clients send no `age_ms`. So the model checks neither repeated imports, which hid [a bug](../bugs/import-moves-lobby-into-other-class.md), nor the order of unanswered joins. Two seeds are expected failures.

## Other tests

| Change | Verdict |
|---|---|
| `TestReadThatMayBeStaleNeedsNoCommit` is deleted | It asserted the stale answer. `TestDeposedOwnerDescribesNoRoster` asserts the opposite; the roster's tests cover `ErrOtherLesson` |
| `TestEndingMeetingTakesNoJoinEvenIfItsDeletionTimesOut` stops the store later | Needed, because a commit now ends the lesson. Same assertions |
| The helper `rejoin` starts a new session | Right: a renewal is no person's action. The two tests of renewals use `renewJoin` |
| A deletion leaves a tombstone (`TestDeposedLeaderGivesNoFinalAnswer`, `TestRunningLessonOutlastsDeletionAndExpiry`) | As strict: they assert the tombstone, the refusal and the expiry |
| A poll's option `-1` is exported unescaped | Right. A new test covers formulas that start like numbers |
| Browser tests no longer subtract stalls | Stricter |
