# takeover-assumes-notice

**Found by** the author of the fix of [typed-caption-precedes-notice](typed-caption-precedes-notice.md), by reading. The model tester `verify-captions` reproduced it on real processes.

**How it shows.** A student's client never confirms the recording's notice, and the owner gateway crashes. A teacher then types a caption with that student as its speaker, and the recording has it. Without the crash it does not.

**Cause.** Confirmations are only in the owner's memory, so a new owner takes the periods of its predecessor as confirmed by everybody.

**Failed attempt.** Without that assumption, a caption is lost whenever its speaker had confirmed, but has not yet resumed at the new owner. That failed `TestTypedCaptionIsRecordedOnlyAfterItsSpeakerHasTheNotice`.

**Second failed attempt.** The owner committed each confirmation to the member's session record, and a new owner used that value. This passed the test below and the other tests of the roster and the owner, but had three defects:

- A caption is lost if the owner stops between the speaker's confirmation and its commit, and the speaker has not yet resumed. A test of the owner showed this, and passed without the change.
- Records of earlier builds have no confirmation, so an upgrade would lose such captions too, by reading.
- Every confirmation writes a record and shares the queue with a teacher's pause. In that test harness, 30 confirmations added 9 roster versions, and 9 messages to the teacher.

**Not tried.** Deciding such a caption after its speaker has resumed. The caption's commit stores the decision, so this needs a second event in the history.

**Test.** `TestTypedCaptionIsNotRecordedWithoutNoticeAfterTakeover`, an expected failure.
