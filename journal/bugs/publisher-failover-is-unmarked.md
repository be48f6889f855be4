# publisher-failover-is-unmarked

**Found by** the model tester `recording`, by reading, and shown by the model tester `verify-recording`.

**How it showed.** A lesson spanned two forwarders. The teacher, who sent voice and a screen, was on one, and the recorder on the other. The teacher's stalled. With a node lease of 2 s, the recording lacked 2.0 s of speech and had no gap in 3 of 3 runs.

**Cause.** The recorder marked the failures of its own transport, and a camera's missing pictures. Missing audio looks like silence, and a missing screen like an unchanged one.

**Fix.** The owner sends the recorder `publisher_failover` for each unplanned move of a member with a microphone or a screen, also after the recorder has resumed. The recorder marks a `freeze` since that member's last frame, for at most 10 s. A run lacked 2,020 ms and marked 1,968 ms: the member's switch follows the message.

**Rejected design.** Marking each abrupt end of speech would also mark a speaker whom three louder ones displace. It was not built.

**Cost.** One optional message. The failover of a silent member with an open microphone is a gap too, because nothing shows that the member stayed silent.

**Test.** `TestFailoverOfOnlyThePublishersForwarderIsAGap`, `TestFailoverOfAPublisherWithinTheScopeIsAGap`, `TestRecorderLearnsOfPublisherFailoversAfterItResumes`.
