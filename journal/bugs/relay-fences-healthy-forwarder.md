# relay-fences-healthy-forwarder

**Found by** the model tester `media`.

**How it showed.** A forwarder that missed a change got its healthy peer fenced.

**Cause.** The peer did not answer a subscription to a stream that was off.

**Fix.** It answers with a new relay message, which earlier releases discard. The owner of a meeting with several forwarders also reports one that does not confirm a change.

**Cost.** One more control event per change and forwarder in such meetings. Not measured.

**Test.** `TestStaleSubscriberDoesNotReportUpstreamOfASourceThatIsOff`, `TestForwarderThatMissesAChangeOfRelayedSourcesIsReported`.
