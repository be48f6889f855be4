# publisher-failover-is-unmarked

**Open. Found by** the model tester `recording`, by reading, and shown by the model tester `verify-recording`.

**How it shows.** A lesson spans two forwarders. The teacher, who sends voice and a screen, is on one, and the recorder on the other. The teacher's stalls. With a node lease of 2 s, the recording lacked 2.0 s of speech and had no gap in 3 of 3 runs. With both on one forwarder, it had a `freeze` of that length.

**Cause.** The recorder marks the failures of its own transport, and a camera's missing pictures. Missing audio looks like silence, and a missing screen like an unchanged one.

**Rejected design.** Marking each abrupt end of speech would also mark a speaker whom three louder ones displace. It was not built.

**Next idea.** The owner knows each unplanned re-homing, and could tell the recorder those of members within the scope.

**Test.** `TestFailoverOfOnlyThePublishersForwarderIsAGap`, an allowed failure, because a stalled host can mark a freeze too.
