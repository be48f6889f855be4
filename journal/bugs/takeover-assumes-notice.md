# takeover-assumes-notice

**Found by** the author of the fix of [typed-caption-precedes-notice](typed-caption-precedes-notice.md), by reading. The model tester `verify-captions` reproduced it on real processes.

**How it shows.** A student's client never confirms the recording's notice, and the owner gateway crashes. A teacher then types a caption with that student as its speaker, and the recording has it. Without the crash it does not.

**Cause.** Confirmations were only in the owner's memory, so a new owner took the periods of its predecessor as confirmed by everybody.

**Failed attempt.** Without that assumption, a caption is lost whenever its speaker had confirmed, but has not yet resumed at the new owner. That failed `TestTypedCaptionIsRecordedOnlyAfterItsSpeakerHasTheNotice`.

**Second failed attempt.** The owner committed each confirmation to the member's session record, and a new owner used that value. This passed the test below and the other tests of the roster and the owner, but had three defects:

- A caption is lost if the owner stops between the speaker's confirmation and its commit, and the speaker has not yet resumed. A test of the owner showed this, and passed without the change.
- Records of earlier builds have no confirmation, so an upgrade would lose such captions too, by reading.
- Every confirmation writes a record and shares the queue with a teacher's pause. In that test harness, 30 confirmations added 9 roster versions, and 9 messages to the teacher.

**Fix.** The owner stores the confirmations in one record of the roster, as member indexes by notice, and a new owner uses them. That settles the three defects:

- A confirmation counts once it is stored, and its commit begins at once. One that an owner's crash interrupts is like one that was still in the network, which no owner can know. The speaker confirms again with its resume.
- A period says whether its confirmations are stored. Only that of an earlier build still counts as confirmed.
- A confirmation is no request and changes no member's record. Those that arrive during a commit share the next one, and a member causes at most one write per period.

**Rejected.** Deciding after the speaker's resume would lose the captions of a speaker who had confirmed and never returns.

**Cost.** A start or resume adds up to one commit per member within the scope, and a teacher's request can wait for one of them. Clients get those versions as deferred, empty deltas. The record has 41 bytes for 30 members and 5,886 for 3,000, and is deleted with the lesson. Speed was not measured.

**Tests.** `TestTypedCaptionIsNotRecordedWithoutNoticeAfterTakeover`, `TestConfirmationsAreStoredOncePerPeriod`, `TestPeriodOfAnEarlierBuildCountsAsConfirmed`. The tester's case passes on real processes.
