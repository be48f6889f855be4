# sending-version-drops-caption

**Found by** the model tester `verify-captions`, with Chromium on real processes.

**How it shows.** A program with the SDK of e29937d4, which was never released, sends a caption of recorded speech after a pause. The history has it, but the recording does not. The SDKs of b5090c41 and of this version lose none.

**Cause.** That SDK's default `roster_version` is the version at the time of sending, although the protocol defines it as that of the speech's start. Since [paused-speech-is-captioned](paused-speech-is-captioned.md), a version from a pause keeps a caption out of the recording.

**Failed attempt.** Only `end_roster_version`, which that SDK lacks, was compared with a period's end. That passed the test below, but recorded speech of a pause in `TestCaptionIsNotRecordedIfItsSenderHadSeenThePause`.

**Why no gateway can fix it.** The two tests send the same caption: a version from the pause, no end version, and times within the period. Recognizing the SDK does not help, because it sends both. Its form limits a typed caption's duration to 30 s, and a stalled downlink makes its times early, so speech of a pause gets such times too. The gateway keeps the choice that publishes no paused speech. The fix is in the current SDKs. With the old one, a program can pass the version of the speech's start itself.

**Test.** `TestLateCaptionWithTheVersionOfItsSendingIsRecorded`, an expected failure.
