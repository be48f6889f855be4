# takeover-assumes-notice

**Found by** the author of the fix of [typed-caption-precedes-notice](typed-caption-precedes-notice.md), by reading. The model tester `verify-captions` reproduced it on real processes.

**How it shows.** A student's client never confirms the recording's notice, and the owner gateway crashes. A teacher then types a caption with that student as its speaker, and the recording has it. Without the crash it does not.

**Cause.** Confirmations are only in the owner's memory, so a new owner takes the periods of its predecessor as confirmed by everybody.

**Failed attempt.** Without that assumption, a caption is lost whenever its speaker had confirmed, but has not yet resumed at the new owner. That failed `TestTypedCaptionIsRecordedOnlyAfterItsSpeakerHasTheNotice`.

**Not tried.** Storing the confirmations in the roster, which costs a write per member at each start and resume.

**Test.** `TestTypedCaptionIsNotRecordedWithoutNoticeAfterTakeover`, an expected failure.
