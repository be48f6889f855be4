# short-noise-takes-main-tile

**Found by** a model tester who checked a public bug report.

**How it showed.** 200 ms of noise in the teacher's pause changed the speaker.

**Cause.** A loud sound reached the required score in under 100 ms.

**Fix.** A new dominant speaker also needs 250 ms of sound.

**Cost.** A change of speaker after silence takes at least 250 ms.

**Test.** `TestShortNoiseDuringPauseDoesNotReplaceDominantSpeaker`.
