# slow-upshifts-and-screens

**Found by** a model that read the journal.

**How it showed.** 15% of the upshifts on random links take over 2 s, and over 80% at 25 ms of jitter and a round trip of 150 ms. A moving screen is seconds late on a link below its rate.

**Cause.** By reading only: under jitter, probes are twice as far apart, and several must prove the rate. A screen has one layer, and its keyframes are spaced by their size.

**Fix.** **Open.** None was tried.

**Test.** `TestLayersFitDifficultLinksInTime/recovery-with-jitter` and `TestMovingScreenStaysCurrentOnNarrowLink`, expected to fail.
