# feedback-stalls-forwarder

**Found by** the model tester `media`.

**How it showed.** 24 KB of valid transport-wide feedback stalled a loop for 3 s, and its forwarder was fenced.

**Cause.** A 24-byte packet can report 16,382 losses. Each was searched in the audio history, also if it had been reported before, and nothing limited a session's RTCP.

**Fix.** Only the statuses of packets in flight cause repairs. A session's RTCP is charged to a token bucket by the sequence numbers that it names, and each uplink by the log entries that it adds.

**Cost.** Not measured.

**Test.** `TestRepairEachReportedLossOnce`, `TestRejectExcessFeedbackOfOneSession`, `TestRejectExcessSequenceGapsOfOneSource`.
