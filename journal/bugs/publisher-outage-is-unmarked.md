# publisher-outage-is-unmarked

**Found by** the model testers `clients-9` and, as `recording-loss-is-unmarked`, `core-9`.

**How it showed.** A teacher's network failed for 45 s, and the page joined again. The recording lacked 48 s, with a `gap_count` of 0. An outage at the recording's end was unmarked too, and so was one of 1.2 s from which a camera resumed without a keyframe. After all nodes had stalled for 2.5 s, 1.4 s of speech were missing without a gap.

**Cause.** The recorder inferred a publisher's outage only from a later keyframe of the same camera. The stall's speech was lost by [uplink-backlog-loses-speech](uplink-backlog-loses-speech.md), and nothing marked lost audio.

**Fix.** There are five further kinds of evidence:

| Evidence | Covers |
|---|---|
| A running camera has no picture for 1 s, up to any picture, the end of its span or the end of the session | Every part of a camera's path |
| The source positions of audio skip 500 ms right after sound, without a mute or three other speakers | Every part of a voice's path, including relays |
| A voice ends right after sound, at least 1 s before the session does or 10 s before the roster removes the member, without a mute or three other speakers | An outage of any part that lasts until a pause, a stop or an expiry |
| The forwarder's event `uplink_outage`: the uplink of a teacher, or of anybody in the scope `everyone`, has skipped 25 audio packets, or has been silent for 5 s with a microphone or a screen on | An outage that begins in a silence, or never ends |
| The publisher's forwarder counts the packets with sound, and each packet to the recorder has that count. It skips 500 ms, without a mute or three other speakers | A loss behind that forwarder that begins in a silence, also of a whole utterance |

If the roster removes a teacher during an outage, the gap lasts until that teacher's return.

**Rejected.** Skipped positions alone are no evidence, because a forwarder omits a source after 1 s of silence. The event `feedback_timeout` needs a downlink with media, which a lecturing teacher may lack. Adding a student's lost packets to the count of sound was built and removed: it marked the student's whole silence, and only if the student spoke again. A shorter timeout for `uplink_outage` would mark lossless stalls.

**Still open.** Without a camera, a loss that begins in a silence needs a later packet or report as its evidence. It stays unmarked if it is on the uplink and begins in the last 5 s before a pause or stop, or if it is behind the first forwarder and the recorder gets no further packet of that speaker, or three other speakers first. The count has six bits, so 5% of the losses of over 15 s of sound wrap to less than 500 ms.

**Cost.** A lossless stall of over 5 s is marked too, and so is a custom client that stops sending in mid-sound without a mute, until the end. A camera below 1 fps has gaps: 5 in 15 s at 0.8 fps, and none at 3 fps. In the scope `everyone`, a student's outage with an open microphone is a gap even if the student said nothing. The count does not date the lost sound, so its gap spans the speaker's whole silence. An older gateway ignores the event. The CPU time is not measured.

**Test.** `TestOutagesOfAPublisherAreGapsAndItsPausesAreNot`, `TestOnlyTheOutagesOfARecordedUplinkAreReported`, `TestRecorderLearnsOfSoundThatIsLostWithinASilence`, `TestRelayOutageThatBeginsInASilenceIsAGap`, `TestRecorderLearnsOfTheUplinkOutageOfADisconnectedTeacher`. `TestUnreportedVoiceOutageThatNoPacketEndsIsAGap` is expected to fail.
