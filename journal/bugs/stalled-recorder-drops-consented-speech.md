# stalled-recorder-drops-consented-speech

**Found by** the model tester `verify-late`. The first fix of [backlog-stores-paused-speech](backlog-stores-paused-speech.md) caused it.

**How it showed.** A recorder was stopped for 1.7 s, from 0.2 s after a recording's start. Meanwhile, a Chromium teacher's media uplink stalled for 1 s. In 5 of 5 recordings, 0.6 to 0.7 s of sound from after the notice were missing, without a gap. The build before that fix lacked at most 0.1 s in 5 of 5, and so did each stall alone, in one run.

**Cause.** A forwarder adds an uplink's stall to the timestamps. The recorder relies on seeing that stall as a pause in the arrival, which its own stall hides. So the frames before the uplink's stall look older by its length, and those that then seem to precede the consent are discarded.

**Tried.** Ending a burst at each step of the timestamps of over 120 ms. The test then passes, but `TestBacklogWithSilenceStoresNoSpeechFromAPause` fails: a speaker's silence makes such a step too, so speech from a pause is stored after one fault.

**Rejected.** Ending a burst only at a step that follows sound. A sender may also omit steady noise above the recorder's silence level.

**Fix.** Each packet now has [its delay on the uplink](backlog-stores-paused-speech.md). A stall raises it and a silence does not, so a burst ends where it grows by over 40 ms. The same recordings then lacked at most 0.1 s, in 2 of 2. While the machine was compiling, they lacked 0.4 to 0.5 s, and one without any stall 0.2 s.

**Cost.** None beyond that of the delay.

**Test.** `TestStalledRecorderKeepsSpeechFromBeforeAnUplinkStall`.
