# fallback-strands-member

**Found by** a model's review of the journal, which had it as a cost of [replaced-fallback-strands-member](replaced-fallback-strands-member.md) and of [path constraints](../path-constraints.md). Both cases were reproduced on the leader's state machine, and not on real processes.

**How it showed.** A member who reached only one zone waited 30 s to 10 minutes for each attempt. A primary with a blocked relay port was left only after 30 s.

**Cause.** The backoffs belonged to the meeting. One member who reached nothing delayed every other one, and with four home zones a member waited before it had tried each. The second fallback, whose failed relay identifies the primary, waited for the backoff too.

**Fix.** The backoff applies to a member only after one attempt per other home zone. The first successor of a fallback with a failed relay does not wait.

**Cost.** One more fallback per meeting, and one per other home zone for each member that connects nowhere, at least 10 s apart.

**Limit.** A member who reaches no forwarder over UDP or TCP needs TURN.

**Test.** `TestBackoffOfOneMemberDoesNotDelayTheFallbackOfAnother`. `TestFallbackWithFailedRelayIsWithdrawn` asserted the wait for the first successor, and now asserts it for the second.
