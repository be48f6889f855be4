# versionless-caption-enters-recording

**Found by** the author of the fix of [paused-speech-is-captioned](paused-speech-is-captioned.md), by reading. The model tester `verify-captions` reproduced it on real processes.

**How it shows.** A teacher with the browser SDK of b5090c41 pauses the recording and speaks. The owner gateway crashes, and its successor's clock is 20 s behind. The caption is sent after the resume, and the playback link publishes it. With equal clocks it does not.

**Cause.** The caption has no roster versions. Its time is from the successor's clock, and the pause's from the predecessor's.

**Failed attempt.** A period that a previous owner had ended took no caption without versions. That also lost recorded speech with equal clocks, and failed `TestCaptionIsRecordedIfAllOfItsSpeechWas`. If the clock is behind by less than the takeover's duration, both cases give the successor the same inputs.

**Partial fix.** The successor gets a further input. Each heartbeat of the global leader has its name and time, and a gateway remembers its offset to every leader that it has heard. A period stores its owners' offsets, so a successor computes how far its clock differs. A caption does not name its clock, so its speech must be within the period on each of them. The tester's case passes on real processes. The same rule covers a caption with versions whose sender had not seen the pause.

**Rejected.** Deciding at the finish gains nothing, because the history has the same two clocks. Dating a caption again at each retry needs a new SDK, which has versions anyway.

**What stays open.** Both cases need a caption without versions, unequal clocks and a takeover.

- The successor never heard the leader of the pause, and its own leader shares its wrong clock. No common reference exists then, so the failed attempt's argument holds: the inputs equal those of recorded speech with equal clocks. A period of an earlier build has no offset either.
- A sender dates speech of a pause by a faster predecessor, and the successor resumes the recording before the caption arrives. The inputs equal those of speech after the resume. Applying the predecessor's clock to the successor's resumes would lose such speech for the rest of the lesson.

**Cost.** With unequal clocks, a recording can omit a caption that is within their difference of the start or end of a period that spans the takeover. The history has it. With equal clocks, that difference is the error of the offsets: a heartbeat's delay. A head takes 768 more bytes in memory, by calculation. Speed was not measured.

**Tests.** `TestPausedSpeechWithoutVersionsIsNotRecordedAfterTakeoverByAnotherClock`, `TestSpeechOfAnUnseenPauseIsNotRecordedAfterTakeoverByAnotherClock`, `TestClockOffsetIsToTheNamedOrElseTheLatestLeader`. `TestPausedSpeechWithoutVersionsIsNotRecordedWithoutACommonLeader` and `TestPausedSpeechWithoutVersionsIsNotRecordedAfterResumeBySlowClock` are expected to fail. The two open cases were not run on real processes.
