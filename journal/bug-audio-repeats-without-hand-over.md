# audio-repeats-without-hand-over

**Found by** the model that fixed [drain-repeats-media](bug-drain-repeats-media.md), and by the model tester `tester-forwarder`, both by reading.

**How it showed.** In the engine's test harness, two consecutive audio repairs that reach a successor 10 ms apart, before any live packet, give viewers old audio as new. It was not seen on real processes.

**Cause.** An audio repair is an exact copy. A live predecessor that never gets its hand-over keeps requesting repairs, and the successor can tell them from live packets only by their timing.

**Fix.** **Open.** The reported SRTP indexes are up to 3 s old, so they do not cover a repair. Waiting until no repair can arrive would add over 500 ms of silence to each adoption; that was not tried.

**Test.** `TestSuccessorIgnoresAudioRepairsWithJitter`, expected to fail.
