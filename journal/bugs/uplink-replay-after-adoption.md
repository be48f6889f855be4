# uplink-replay-after-adoption

**Found by** a model that reviewed the adoption code.

**How it showed.** A keyframe from before an adoption, replayed from the client's address before its next packet, reached viewers as new. Replayed RTCP changed the clock mapping, or announced a departure.

**Cause.** The successor had the keys, but not the indexes that its predecessor had accepted.

**First fix, removed.** Forwarders reported their SRTP indexes and RTP timestamps every 3 s, and the successor extrapolated the timestamps. That missed what a running predecessor forwarded during a move, ended after 5 s or at a mute, and caused three more bugs: [early-check-admits-replay](early-check-admits-replay.md), [partial-picture-admits-replay](partial-picture-admits-replay.md) and [short-mutes-drop-speech](short-mutes-drop-speech.md).

**Fix.** Each transport has [its own uplink payload types](../uplink-freshness.md), and a sender's RTCP counts from the first packet that names one of the successor's SSRCs.

**Test.** `uplink_replay_test.go`. Before the fix, the cases `running predecessor`, `TestSuccessorRejectsReplayedAudioAfterMute` and `TestReplayedRTCPHasNoEffectOnAdoptedTransport` failed.
