# backlog-leaks-breakout-speech

**Found by** the model tester `clients-10`.

**How it showed.** A Chromium speaker's uplink stalled for 3 s without loss, while the speaker moved to another room. A listener there heard 0.4 to 1.7 s of what was said in the previous room. After a slow drain, the recording had 1.8 s of it.

**Cause.** The forwarder gave a packet the room that its publisher was in at its arrival.

**First fix.** The publisher's forwarder dropped an audio packet whose [delay on the uplink](backlog-stores-paused-speech.md) dated it before the move. That left three cases.

| Case | Shown by | Fix |
|---|---|---|
| The backlog has a keyframe | Chromium: the new room saw 1.9 s of the previous one | Each encoding's timestamps date its packets. Those from before the move become padding |
| The speaker mutes, moves and unmutes within the stall | Chromium: 0.8 s were heard | The time of the unmute dates no packet until the backlog has passed |
| The relay to a second forwarder stalls | The engine's test only | A status names the room of the media that follows. A subscriber accepts media only after a status with the source's room |

After the fix, the tester's three variants and the first two cases had none of that media (one run each on the final build).

Timestamps can stand still or step back, as Chromium's do during a mute. New media then looks old, so three things end the dropping:

- While it drops audio, the forwarder sends STUN requests. A response arrives behind the backlog.
- A sender report corrects the dates of video.
- Nothing is dropped later than 10 s after the move.

**Rejected.** By reading, neither a STUN response nor a sender report's arrival can end a backlog of video, because both overtake the pictures in a sender's pacer. A room in each relayed packet would break older forwarders, which take the rest of the message for its payload.

**Still open.** No fix was tried for these. A cutoff per listener at its entry could end the backlog that a visitor hears.

- A queue that has stood since the connection began counts as latency, [as for recordings](backlog-stores-paused-speech.md). A new transport has no earlier packet to compare with.
- The boundary is the forwarder's change of room. A speaker who has not yet learned of it is heard in the new room, and a member who enters a room hears its speakers' backlogs.
- A backlog that arrives over 10 s after the move is forwarded. So is a relay's backlog from an older forwarder, or from before the meeting's first breakout room.

**Cost.** A Chromium speaker who moves while muted, and unmutes before its next sender report, loses one round trip of speech. Speech after an unmute within the stall is lost with the backlog. After a step of its timestamps, video waits for the next sender report. A status has one more byte in a meeting that has used rooms. The check of a received video packet takes 5 ns in a microbenchmark, and allocates nothing.

**Test.** `TestAudioBacklogDoesNotFollowItsSpeakerToAnotherRoom`, `TestUplinkBacklogStaysInItsRoom`, `TestAudioBacklogStaysInItsRoomAcrossMute` and `TestRelayBacklogStaysInItsRoom` fail without the fix. `TestMoveAfterTimestampStepLosesLittleMedia` and `TestDroppingEndsWithoutSenderReportsAndResponses` bound the loss. `TestVisitorHearsNoBacklogFromBeforeItsEntry` and `TestBacklogThatOutlastsTheCutoffStaysInItsRoom` are expected to fail.
