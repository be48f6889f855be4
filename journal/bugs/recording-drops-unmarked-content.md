# recording-drops-unmarked-content

**Found by** a model reviewer of the journal.

**How it showed.** The last caption before a pause was missing if its transcription ended later. A fast sender clock cost one audio frame per 20 ms of drift.

**Cause.** Those of [recording-omits-captions](recording-omits-captions.md) and [teacher-speech-is-lost](teacher-speech-is-lost.md).

**Fix.** Theirs. Drift now shortens only pauses.

**Cost.** Sound without any pause lags by its clock's drift.

**Test.** `TestRecordingGetsTheCaptionsThatItsRecorderLacks`. `TestFastAudioClockShortensOnlyPauses` replaces `TestFastAudioClockDelaysContinuousSoundOnlyUpToTheLimit`, which required the dropped frames. It has the same clock and the same limit at the end of each pause, and also counts the speech.
