# stop-omits-first-caption

**Found by** the model tester `verify-recording`, as a lead.

**How it showed.** If a lesson's first automatic caption was in transcription at the stop, the recording lacked it.

**Cause.** The finisher waited for transcriptions only if the history already had an automatic caption of the lesson.

**Fix.** It waits in every cluster with `transcription.url`.

**Cost.** There, `recording_ready` comes about 10 s later also for a lesson without automatic captions.

**Test.** `TestRecordingGetsTheCaptionsThatItsRecorderLacks`. With the earlier condition, it gets `recording_ready` before the caption.
