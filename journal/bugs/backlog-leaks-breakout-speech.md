# backlog-leaks-breakout-speech

**Found by** the model tester `clients-10`.

**How it showed.** A Chromium speaker's uplink stalled for 3 s without loss, while the speaker moved to another room. A listener there heard 0.4 to 1.7 s of what was said in the previous room. After a slow drain, the recording had 1.8 s of it.

**Cause.** The forwarder gave a packet the room that its publisher was in at its arrival.

**Fix.** The publisher's forwarder drops an audio packet whose [delay on the uplink](backlog-stores-paused-speech.md) dates it before the move. Neither the listener nor the recording then had any of that sound: after a teacher's return, with a fast and a slow drain, and after a student's reassignment (one run each).

**Limits.** Those of the delay apply, and it is rounded down to 40 ms. Pictures are not checked: by reading, a keyframe in the backlog starts a viewer in the new room.

**Cost.** If a publisher's audio clock has paused without a mute since its last sender report, up to that much speech after a move is dropped. The CPU time is not measured.

**Test.** `TestAudioBacklogDoesNotFollowItsSpeakerToAnotherRoom`.
