# repeated-captions-delay-recording

**Open. Found by** the model tester `verify-captions`. The fix of [late-caption-misses-recording](late-caption-misses-recording.md) caused it.

**How it showed.** A member sent a caption with a time within a stopped recording every 5 s. On real processes, the recording stayed `pending` until they ceased, after 30 s. Without them it was finished.

**Cause.** Each late caption sets its recording's due time to 10 s later, so that a page's queue of utterances ends in one index.

**Not tried.** Keeping the first due time, or limiting the postponement. Either adds `recording_ready` events in plain use.

**Test.** `TestRepeatedLateCaptionsDoNotPostponeTheFinish` is expected to fail.
