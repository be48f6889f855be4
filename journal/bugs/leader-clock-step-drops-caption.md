# leader-clock-step-drops-caption

**Found by** the model tester `verify-captions`, with Chromium on real processes. The partial fix of [versionless-caption-enters-recording](versionless-caption-enters-recording.md) had introduced it.

**How it showed.** The gateways' clocks are equal. After a pause, the global leader's clock steps 10 s forward, and the owner crashes. A caption of speech from 4 s before the pause is then acknowledged, but not in the recording: 2 of 2 runs. It is there without the step, and with 792946de.

**Cause.** The pause had the owner's offset to the leader's clock before the step, and the successor compared its own offset after the step. So it took the step for a difference between the gateways.

**Fix.** The name of the leader's clock includes its wall time at the host's boot, in seconds. A step changes that name, so the successor still has its offset to the clock of the pause.

**What remains.** A successor that never heard that clock uses the latest one, and can omit a late caption within their difference of a start or pause. So can a step of under 1 s. The history has the caption.

**Cost.** 11 more bytes per heartbeat and per stored offset. Speed was not measured.

**Test.** `TestClockNameChangesWithTheLeaderOrAStep` covers the name, and `TestClockOffsetIsToTheNamedOrElseTheLatestLeader` its use. `TestSpeechJustBeforeAPauseIsRecordedAfterTakeoverByAnotherClock` is expected to fail. No Go test steps a running leader's clock. The tester's case passes on real processes.
