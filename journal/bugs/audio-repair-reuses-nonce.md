# audio-repair-reuses-nonce

**Found by** the model tester `tester-forwarder`. The fix of `audio-without-feedback-suspends-video` caused it; no release has it.

**How it showed.** For a viewer without transport-wide sequence numbers on audio, 72 of 296 repairs had the first transmission's AES-GCM nonce and other bytes.

**Cause.** That path did not record the datagram's padded size, so the repair had no padding.

**Fix.** It records the size. The engine's test clients now compare all audio datagrams that share an index.

**Cost.** None.

**Test.** `TestRepairPaddedAudioWithIdenticalDatagram`.
