# recording-omits-captions

**Found by** the promise check, and the model tester `recording`.

**How it showed.** A recording had an utterance's audio but not its caption, if the scope changed or the recorder was replaced meanwhile. One run of the promise check lost two captions during a partition; that run was not reproduced.

**Cause.** Only a recorder stored captions, and only those of speech that began in its own session.

**Fix.** The roster keeps the recorded period of teachers and of students across recorders, and marks each caption within it. The finisher adds the marked captions of the history that no segment has. With [automatic captions](stop-omits-first-caption.md), it waits until 10 s after the stop.

**Rejected and wrong guesses.** The first fix repeated the last 20 s of captions to the next recorder. That covers no stop, long pause or long partition.

**Cost.** Such a lesson's `recording_ready` can come 10 s later.

**Test.** `TestCaptionIsRecordedIfAllOfItsSpeechWas`, `TestRecordingGetsTheCaptionsThatItsRecorderLacks`, `TestMissingCaptionIsPlacedOnceAtItsSpeech`.
