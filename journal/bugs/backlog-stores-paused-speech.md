# backlog-stores-paused-speech

**Found by** the model tester `verify-recording`.

**How it showed.** A Chromium teacher's media uplink stalled for 3 s while its signaling worked. A recording started or resumed during the stall. It had 1.7 to 2.0 s of sound from before the notice or from the pause. Before [uplink-backlog-loses-speech](uplink-backlog-loses-speech.md) was fixed, it had up to 0.6 s.

**Cause.** The recorder decided on consent by a frame's arrival. A backlog arrives long after it was spoken.

**First fix.** The recorder keeps the time since which each member is informed and within the scope. Within a burst of packets, a frame is at least as old as its timestamp is behind the newest one, and older frames leave the queue of the next segment. That failed for a slow or uneven drain (1.9 to 2.0 s stored at 90 kbit/s), and caused [stalled-recorder-drops-consented-speech](stalled-recorder-drops-consented-speech.md). A recorder that joins during a stall has seen no packet without the delay, so no rule on its arrival times can work.

**Fix.** The publisher's forwarder has seen such packets. It follows the publisher's audio clock from the fastest packet, and gives each packet its delay, in units of 40 ms. The recorder rejects a frame whose arrival minus that delay precedes the consent. With drains at 90 kbit/s and in bursts, the recordings then had none of that sound (one run of a start and a resume each). The first fix remains for delays behind that forwarder, and for older forwarders.

| Problem | Solution |
|---|---|
| Chromium's timestamps stand still without a track, which looks like a stall | No packet is dated before the microphone was turned on, or before the latest sender report, whose NTP time never pauses |
| A publisher's clock drifts | It is assumed to be 0.5% slow |
| Builds run side by side, and a relay message has no free byte | Audio does not use `CarriedLayer` and six flag bits. Sizes stay the same, and a path with an older forwarder gives the delay 0 |
| A viewer's header is full | Only the recorder's audio packets get 4 more bytes. The value is stored with the packet, so a repair repeats its datagram |

**Rejected.** Sender reports alone: audio has one every 5 s, and the recorder has no undelayed one either. The position of the confirming client's microphone: a page cannot read its RTP sequence numbers.

**Still open.** A queue that has stood since the connection's first sender report counts as the path's latency. On an uplink that was limited to 90 kbit/s from the join on, 0.1 to 0.6 s from before the consent were still stored, in four runs, and 2.0 s in two later ones. By reading, a mute and an unmute within the stall also date its earlier packets too late, so that only the first fix applies. Pictures are not checked.

**Failed attempts.** The first report was anchored at the delay of the latest audio packet. A second build also sent a STUN request then, whose response bounds the delay. The first row is from Chromium, and the others are from the engine's harness.

| Case | Unchanged | Anchor | Anchor and STUN |
|---|---|---|---|
| Speech stored from before the consent, at 90 kbit/s | 2.0 s (2 runs) | 0 (3 runs) | 0 (2 runs) |
| Measured delay of a 2 s queue that began before the first report | 0 | 1.96 s, and 0 within 7 minutes | The same |
| Measured delay of a 2 s queue since the first packet | 0 | 0 | 0 |
| False delay after a 2 s pause of the audio clock before the first report | 0 | 1.96 s, and still 0.48 s after 5 minutes | 0.32 s with a round trip of 300 ms, and 0 after a minute |

Both pass the engine's tests, and neither passes the expected failure: a constant queue since the first packet gives the same arrival times as a longer path. Neither was kept, because each start or resume rejects as much consented speech as the false delay. By reading, the second equals the first for a client that answers no STUN request.

The second is still worth finishing. Not tried: to apply the anchor only at the response, and only by as much as that round trip exceeds the connection's shortest.

**Cost.** The delay is an upper bound. If a publisher's audio clock pauses without a mute, between its last sender report and a start, up to that much consented speech is rejected. Rejections that last for 1 s are a gap, also those of a slow backlog; shorter ones are within the unmarked second of a start. The CPU time is not measured.

**Test.** `TestRecorderThatJoinsDuringAStallLearnsTheDelayOfEachPacket`, `TestPauseOfTheAudioClockIsNoLastingDelay`, `TestSlowBacklogStoresNoSpeechFromAPause`, `TestBacklogStoresOnlyTheSpeechSinceTheConsent`. `TestQueueSinceTheFirstPacketIsADelay` is expected to fail.
