# repeated-captions-delay-recording

**Found by** the model tester `verify-captions`, on real processes. It is a regression of the fix for [late-caption-misses-recording](late-caption-misses-recording.md).

**How it showed.** A member sent a backdated caption every 5 s after the stop. The recording stayed `pending` until they ceased, which was 60 s in the longest run.

**Cause.** Each late caption made its recording due 10 s later.

**Fix.** A caption that is committed over 40 s after the end no longer postpones a pending recording, or the late upload of a recorder. A page's full queue of 4 utterances takes at most that long to transcribe. Such a caption adds only 1 ms to the due time, so that a finish in progress, which may have missed it, is repeated.

**Rejected.** The same bound for the captions of a finished recording would add a `recording_ready` for a queue that follows a long outage. So those still wait until 10 s after the last one, and a member who keeps sending delays the others' late captions.

**Cost.** A recording that is still pending 40 s after its end can get one more `recording_ready` during a page's queue. Speed was not measured.

**Test.** `TestRepeatedLateCaptionsDoNotPostponeTheFinish` and `TestLateCaptionsPostponeMediaOnlyWithinTheQueueTimeout` fail without the fix, and `TestCaptionDuringTheFinishKeepsItsRecordingDue` without the 1 ms. The tester's case, extended to 60 s, fails before the fix and passes with it.

## A late caption makes a failed recording ready

The same tester saw that, and it is no bug. A caption already counted as the content of a segment in b5090c41, so a silent recording with a punctual caption is ready. A failure would discard an acknowledged caption. The late caption gives the same state, and a recording without any segment stays failed. `TestCaptionMakesASilentRecordingReadyRegardlessOfItsDelay` checks all three, and passed before this fix.
