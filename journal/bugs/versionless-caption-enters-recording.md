# versionless-caption-enters-recording

**Found by** the author of the fix of [paused-speech-is-captioned](paused-speech-is-captioned.md), by reading. The model tester `verify-captions` reproduced it on real processes.

**How it shows.** A teacher with the browser SDK of b5090c41 pauses the recording and speaks. The owner gateway crashes, and its successor's clock is 20 s behind. The caption is sent after the resume, and the playback link publishes it. With equal clocks it does not.

**Cause.** The caption has no roster versions. Its time is from the successor's clock, and the pause's from the predecessor's.

**Failed attempt.** A period that a previous owner had ended took no caption without versions. That also lost recorded speech with equal clocks, and failed `TestCaptionIsRecordedIfAllOfItsSpeechWas`. If the clock is behind by less than the takeover's duration, both cases give the successor the same inputs.

**Test.** `TestPausedSpeechWithoutVersionsIsNotRecordedAfterTakeoverBySlowClock`, an expected failure.
