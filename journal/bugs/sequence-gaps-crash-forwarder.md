# sequence-gaps-crash-forwarder

**Found by** the model tester `media`.

**How it showed.** A student sent 215 packets, 500 sequence numbers apart, and requested an old one. Each forwarder that adopted the student panicked.

**Cause.** A slot's history keeps 16 bits of each source sequence number, and four readers extended them from the log's head. After 65,536 numbers that named a gap or another packet. No goroutine recovered from a panic.

**Fix.** One accessor, `findSentPacket`, extends them from the newest sent packet and knows which indexes are too old for that. Besides, a panic now ends only its session or meeting, in forwarders and gateways (`internal/panics`). Tests keep panics fatal. The DTLS goroutines and the forwarder's control streams are not covered.

**Failed attempts.** 32-bit history entries were ruled out: they add 12,800 bytes to the 56,543 of a viewer with 25 tiles, whose limit is 64 KiB.

**Cost.** Not measured.

**Test.** `TestRepairOnlySentPacketsAcrossSequenceGaps`, `TestContainPanicInItsSessionOrMeeting`, `TestStopMeetingAfterPanicAndResumeFromStore`, `TestPanicInDeliverClosesOnlyItsConnection`, and the property test `TestForwardIrregularMediaInOrder` (`-irregular-seed-count`).
