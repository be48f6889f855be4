# backlog-stores-paused-speech

**Found by** the model tester `verify-recording`.

**How it showed.** A Chromium teacher's media uplink stalled for 3 s while its signaling worked. A recording started or resumed during the stall. It had 1.7 to 2.0 s of sound from before the notice or from the pause. Before [uplink-backlog-loses-speech](uplink-backlog-loses-speech.md) was fixed, it had up to 0.6 s.

**Cause.** The recorder decided on consent by a frame's arrival. A backlog arrives long after it was spoken.

**Fix.** The recorder keeps the time since which each member is informed and within the scope. Within a burst of packets, a frame is at least as old as its timestamp is behind the newest one. Frames that are older than that time leave the queue of the next segment. The same run then stored none of that sound.

**Rejected.** Timestamps across a pause in the arrival are no evidence, because a forwarder adds each stall to them. They would discard speech from right after the start.

**Limits.** Only later packets reveal a frame's age, and a segment closes within 4 s. So a backlog that drains little faster than real time, or with pauses of over 100 ms, is still stored in part. Pictures are not checked.

**Cost.** The CPU time is not measured.

**Test.** `TestBacklogStoresOnlyTheSpeechSinceTheConsent`. `TestSlowBacklogStoresNoSpeechFromAPause` is expected to fail.
