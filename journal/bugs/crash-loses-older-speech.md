# crash-loses-older-speech

**Found by** the model tester `recording`.

**How it showed.** A recorder crashed 3.8 s after a teacher without video had stopped speaking. Speech from 6.7 s before the crash was lost, against the stated 4 s.

**Cause.** Without new frames, a segment waited 3 s longer, in case the recorder had stalled and frames waited in its socket.

**Fix.** An interval of 250 ms that ends on time without a frame shows that none waits, and advances the media time.

**Cost.** After a stall of the only publisher, more of its backlog arrives behind a closed segment.

**Test.** `TestSpeechBeforeSilenceIsInASegmentWithinFourSeconds`.
