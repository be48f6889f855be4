# audio-repeats-without-hand-over

**Found by** the model that fixed [drain-repeats-media](drain-repeats-media.md), and by the model tester `tester-forwarder`, both by reading.

**How it showed.** In the engine's test harness, two consecutive audio repairs that reach a successor 10 ms apart, before any live packet, give viewers old audio as new. It was not seen on real processes.

**Cause.** An audio repair is an exact copy. A live predecessor that never gets its hand-over keeps requesting repairs, and the successor could tell them from live packets only by their spacing.

**Fix.** The gateway tells the successor whether the assignment still has the predecessor. If so, audio starts only when no repair can arrive: one round trip after the hand-over is confirmed, or after the predecessor's last possible request. The round trip is the time from the client's check to its first datagram, so the rule assumes that the old path is no slower than the new one.

**Options that were not built.** A run of 16 consecutive sequence numbers proves live audio without any clock, but takes seconds at 20% loss. A new connection for each speaker restarts a browser's camera at 180p.

**Cost.** After the loss of a zone or an unanswered hand-over, a speaker is silent for 0.5 s and a round trip longer. A confirmation that follows the check costs as much audio as it is late. Both are calculated. A failover after an expired lease costs nothing. The field is additive; under an earlier gateway only the spacing applies.

**Test.** `TestSuccessorIgnoresAudioRepairsForRunningPredecessor`, `TestSuccessorIgnoresAudioRepairsWithJitter`, `TestSuccessorLearnsWhatItsPredecessorMayHaveReceived`.
