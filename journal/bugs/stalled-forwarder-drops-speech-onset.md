# stalled-forwarder-drops-speech-onset

**Found by** the model that fixed [publisher-outage-is-unmarked](publisher-outage-is-unmarked.md), by reading the code. It was shown only in the engine's test harness.

**How it showed.** Speech began, after a silence, during a forwarder's stall of 800 ms. The recorder got only its last 100 ms, although nothing was lost on the way.

**Cause.** An audio slot does not start at a packet that is over 100 ms old, because a listener would enlarge its jitter buffer. The kernel's timestamps make a backlog in the socket that old.

**Fix.** A recorder's slot starts regardless of the age. It still gets nothing that has arrived before its admission or its latest subscription.

**Cost.** None is known. The CPU time is not measured.

**Test.** `TestRecorderGetsSpeechThatBeginsDuringAStallOfTheForwarder`.
