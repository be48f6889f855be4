# resume-drops-caption

**Found by** the model tester `clients-9`.

**How it showed.** A teacher paused and resumed, or stopped and started, while an utterance was in transcription. The history had its caption, but the recording did not.

**Cause.** The head kept [only the latest period](recording-omits-captions.md) of each role, and the resume replaced the one with the speech.

**Fix.** The head keeps the latest 8 periods of each role. The finisher adds the caption from the history, because the new recorder joined after the speech.

**Limit.** The count bounds the head. Earlier periods were lost, and are now [stored separately](many-resumes-drop-caption.md).

**Cost.** 464 more bytes per head in memory, and about 40 stored bytes per earlier period, both by calculation.

**Test.** `TestCaptionOfAnEarlierPeriodIsRecorded`.
