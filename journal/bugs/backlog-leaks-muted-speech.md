# backlog-leaks-muted-speech

**Found by** a model, in the search for other cases of [backlog-leaks-breakout-speech](backlog-leaks-breakout-speech.md).

**How it showed.** In the engine's test, a publisher kept sending a source that was off, and its uplink stalled for 3 s across the unmute. Listeners got 2 s of audio from the mute, and viewers 0.5 s of video. The browser SDK sends nothing during a mute. The Go client sends whatever its program publishes. No run on real processes was made.

**Cause.** The forwarder decided by a packet's arrival whether its source was on.

**Fix.** If 50 frames have arrived while the source was off, the unmute starts the same cutoff as a change of room.

**Still open.** If the stall begins before those frames have arrived, the backlog is forwarded. A cutoff at every unmute fixes that, and was tried. But Chromium's timestamps stand still during a mute, so its first words look like such a backlog until a round trip has passed. With a downlink delay of 200 ms, the engine's test lost 225 ms of speech at an ordinary unmute.

**Cost.** If the commit of a Chromium speaker's unmute takes over 1 s, one more round trip of speech can be lost.

**Test.** `TestBacklogOfMuteIsNotForwardedAfterUnmute`. `TestUnmuteAfterPausedTimestampsLosesNoSpeech` fails with the rejected fix. `TestBacklogOfMuteWithinStallIsNotForwarded` is expected to fail.
