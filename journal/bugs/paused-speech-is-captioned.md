# paused-speech-is-captioned

**Found by** the model tester `clients-9`.

**How it showed.** A recording's captions had speech from a pause, in three ways. The page's downlink had stalled for 1.7 s at the join. A gateway with a slow clock had taken over in the pause. Or a typed caption was begun 32 s before the pause and completed in it.

**Cause.** A recorded period had no end version, so only the caption's times placed it before the pause. The page computes them from one message of the owner, and the form limits the duration to 30 s.

**Fix.** A period stores the version of its end. A caption carries its sender's versions at the start and the end of the speech, and is recorded only if its versions and its times are within one period. Both SDKs keep the versions of the last minute for the defaults, and the form passes those of the first keystroke and the submission. A period's time that a previous owner stored counts as at most the time of the load, which covers a caption without versions after a takeover by a slow clock.

**Rejected.** The start version alone misses speech that continues into the pause. The version at the time of sending would drop a caption that is sent late about recorded speech. Versions alone miss a pause that has not reached the sender.

**Limit.** A caption without versions whose speech spans a takeover is [compared across two clocks](versionless-caption-enters-recording.md). Omitting all such captions would lose recorded speech in every ordinary takeover. The SDK of e29937d4 [loses late captions](sending-version-drops-caption.md).

**Cost.** One optional protocol field, and a minute of versions per client. Not measured. An earlier build ignores the new stored fields, and their absence means that only the times count.

**Tests.** `TestCaptionIsNotRecordedIfItsSenderHadSeenThePause`, `TestRecordedPeriodHoldsAfterTakeoverBySlowClock`, `TestCaptionHasTheRosterVersionsOfItsSpeech`, `web/test/captions.test.js`.
