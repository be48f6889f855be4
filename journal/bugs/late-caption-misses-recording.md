# late-caption-misses-recording

**Found by** the model tester `clients-10`, with Chromium on real processes.

**How it showed.** An acknowledged caption of recorded speech was in the history, but never in the recording. A speech-to-text server took 5 s, and the teacher stopped the recording after four sentences. Or a typed caption waited in the page during an outage of 9 s, while the API stopped the recording.

**Cause.** The finisher waited for one transcription after the end, and not at all without such a server. A page sends its captions one after another, and repeats them after an outage. Nothing indexed a finished recording again for a caption.

**Fix.** The transaction that inserts a recorded caption into the history makes its recording due again, if that ended before the caption's commit. It is due 10 s later, so a page's queue of utterances usually ends in one index. A changed index gets another `recording_ready`, as late segments do.

**Rejected.** A longer wait would delay every recording, and only move the bound.

**Cost.** One more query per batch of the history with recorded captions. A caption after the stop delays an unfinished recording until 10 s after it. That delay [is bounded](repeated-captions-delay-recording.md). A member who may send captions can cause a new index every 10 s, until the lesson ends. Speed was not measured.

**Test.** `TestCaptionAfterTheFinishEntersItsRecording`. Both cases of the tester pass on real processes.
