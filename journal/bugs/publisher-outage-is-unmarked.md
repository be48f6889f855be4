# publisher-outage-is-unmarked

**Found by** the model testers `clients-9` and, as `recording-loss-is-unmarked`, `core-9`.

**How it showed.** A teacher's network failed for 45 s, and the page joined again. The recording lacked 48 s, with a `gap_count` of 0. An outage at the recording's end was unmarked too, and so was one of 1.2 s from which a camera resumed without a keyframe. After all nodes had stalled for 2.5 s, 1.4 s of speech were missing without a gap.

**Cause.** The recorder inferred a publisher's outage only from a later keyframe of the same camera. The stall's speech was lost by [uplink-backlog-loses-speech](uplink-backlog-loses-speech.md), and nothing marked lost audio.

**Fix.** There are four further kinds of evidence:

| Evidence | Covers |
|---|---|
| A running camera has no picture for 1 s, up to any picture, the end of its span or the end of the session | Every part of a camera's path |
| The source positions of audio skip 500 ms right after sound, without a mute or three other speakers | Every part of a voice's path, including relays |
| A voice ends right after sound, at least 1 s before the session does, without a mute or three other speakers | An outage of any part that lasts until a pause or stop |
| The forwarder's event `uplink_outage`: a teacher's uplink has skipped 25 audio packets, or has been silent for 5 s with a microphone or a screen on | An outage that begins in a silence, or never ends |

If the roster removes a teacher during an outage, the gap lasts until that teacher's return.

**Rejected.** Skipped positions alone are no evidence, because a forwarder omits a source after 1 s of silence. The event `feedback_timeout` needs a downlink with media, which a lecturing teacher may lack. Reports of students' uplinks would mark a gap for each open microphone on a bad link.

**Still open.** Without a camera and without `uplink_outage`, two losses leave no evidence: one that begins in a silence, and one that lasts until the member expires. That event is missing for a student's uplink, for a loss behind the publisher's forwarder, and in the first 5 s of a teacher's outage.

**Cost.** A lossless stall of over 5 s is marked too, and so is a custom client that stops sending in mid-sound without a mute, until the end. A camera below 1 fps has gaps: 5 in 15 s at 0.8 fps, and none at 3 fps. An older gateway ignores the event. The CPU time is not measured.

**Test.** `TestOutagesOfAPublisherAreGapsAndItsPausesAreNot`, `TestOnlyTheOutagesOfATeachersUplinkAreReported`, `TestRecorderLearnsOfTheUplinkOutageOfADisconnectedTeacher`.
