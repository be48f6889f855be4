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

## Later changes

The model tester `verify-lessons-2` read these. None had to be restored. The model now also checks repeated imports, and neither seed is an expected failure any more.

| Change | Verdict |
|---|---|
| The model refuses a join that rule 6 has moved and that returns after a removal or `end` (after failing seeds) | Right: rule 11, and `docs/protocol.md` on `age_ms`. The comparison is still exact, so the model now requires that refusal |
| The policy of a deleted schedule that had adopted the lesson still counts for rule 8 (after a failing seed) | Right. It matters only if a teacher has lifted the restriction, which is a decision. An ending clears it |
| The simulator accepts `forbidden` for `allow_to_speak` | As strict: only if the stored roster has the target as muted. The workload is unchanged |
| `TestAllowToSpeakLiftsNoMute` replaces an expected failure | Stricter: the microphone stays off as before, and it adds the refusal, an absent target and the way back |
| `TestTeacherCannotUnmuteTeacherBeforeFirstJoin` sends `reset_permission` first | Needed, because its student's case relied on the bug. The teacher must still be muted after both actions |
| Two browser tests expect "The meeting has ended." | Equal: an exact comparison with the new text |
| `TestNewcomerDuringImportEntersNoPreviousClass` | Stricter: it requires the wait and the right lesson, also for a teacher and after an unscheduled lesson |
| `TestFallbackWithFailedRelayIsWithdrawn` expects a successor after the first failure | As strict. That exception applies once per meeting, and the old assertions now follow the second failure |
| `accessibility.test.js` waits for the chat's rendering (4cab3940) | Right: a condition that must come true, and no assertion has changed |
| `site.js` ends its nodes before the deletion (cd18fcd2) | Cleanup only, after the assertions |

## Changes after 745102ed

The model tester `verify-lessons-3` read these. None had to be restored.

| Change | Verdict |
|---|---|
| `TestRequestsFindMeetingsThatAreNotRestoredYet` sets `NeedsSession` | Right: that request stands for a resume, for which the router sets it. The assertions are unchanged, and fail if a search for a session skips the empty lesson |
| `TestLookupSelectsNoEmptyLessonOtherThanTheOpenOne` replaces an expected failure | Stricter: it requires "not found" instead of any other lesson, and adds the resume |
| The proxy's fake owner can drop its input | As strict: it is unchanged unless a test sets `isDroppingInput`. Without the peer's count, the new test measures 4.1 s and fails |

Three tests had never been seen to fail. Each got its bug back by a mutation:

| Test | Result |
|---|---|
| `TestLookupSelectsNoEmptyDeletedLesson` | Fails if the lookup ignores `needs_session`, in either direction |
| `TestCaptionReachesMovedMemberAfterTakeoverBySlowClock` | Fails if a reader's move is not converted. No caption test noticed an unconverted move of the speaker, so it now checks that too |
| `TestOwnerWithoutNotificationRefusesDisabledRecording` | Failed without the store's read, but by a panic in its fake. It now fails at its assertion |
