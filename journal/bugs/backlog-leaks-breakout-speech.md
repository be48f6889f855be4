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

**Failed attempts.** With a cutoff per listener, an audio slot started only at a packet whose delay dated it after the listener's entry. A second build also sent a STUN request to each delayed speaker at a change of rooms. The table has the start of what the visitor hears, relative to its entry. It is from the engine's harness, with a round trip of 300 ms, and is the same behind a relay.

| Speaker | Unchanged | Cutoff | Cutoff and STUN |
|---|---|---|---|
| Stalled for 3 s | -2,095 ms | 25 ms | 25 ms |
| Undelayed, or just unmuted | 5 ms | 5 ms | 5 ms |
| Audio clock paused for 2 s without a mute | 5 ms | 2,005 ms | 365 ms |
| The same, and answers no STUN request | 5 ms | 2,005 ms | 2,005 ms |
| Audio clock 10% slow for 4 s | 5 ms | 405 ms | 365 ms |

Both pass `TestVisitorHearsNoBacklogFromBeforeItsEntry` and the engine's other tests. Neither was kept, because the visitor loses speech from after its entry: until a response or a sender report arrives, a paused clock looks like a queue. Neither covers video, or ran with browsers.

The second is still worth finishing, if the loss of a round trip is acceptable for visitors too. Not tried: to drop only once the response is overdue, which would leak a round trip of the backlog instead.

**Still open.** Of these, only the queue since the connection began and the visitor's audio have had an attempt.

- A queue that has stood since the connection began counts as latency, [as for recordings](backlog-stores-paused-speech.md). A new transport has no earlier packet to compare with.
- The boundary is the forwarder's change of room. A speaker who has not yet learned of it is heard in the new room, and a member who enters a room hears its speakers' backlogs.
- A backlog that arrives over 10 s after the move is forwarded. So is a relay's backlog from an older forwarder, or from before the meeting's first breakout room.

**Cost.** A Chromium speaker who moves while muted, and unmutes before its next sender report, loses one round trip of speech. Speech after an unmute within the stall is lost with the backlog. After a step of its timestamps, video waits for the next sender report. A status has one more byte in a meeting that has used rooms. The check of a received video packet takes 5 ns in a microbenchmark, and allocates nothing.

**Test.** `TestAudioBacklogDoesNotFollowItsSpeakerToAnotherRoom`, `TestUplinkBacklogStaysInItsRoom`, `TestAudioBacklogStaysInItsRoomAcrossMute` and `TestRelayBacklogStaysInItsRoom` fail without the fix. `TestMoveAfterTimestampStepLosesLittleMedia` and `TestDroppingEndsWithoutSenderReportsAndResponses` bound the loss. `TestVisitorHearsNoBacklogFromBeforeItsEntry` and `TestBacklogThatOutlastsTheCutoffStaysInItsRoom` are expected to fail.
