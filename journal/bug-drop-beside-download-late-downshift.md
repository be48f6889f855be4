# drop-beside-download-late-downshift

**Found by** a model developer, in sweeps of `unstable-links.yaml`.

**How it showed.** If a fast link collapses beside a running download, 32 of 1,471 downshifts are late, and the slowest takes 5.7 s.

**Cause.** The download's window is many times too large, so for about a second only small packets pass the queue. They do not refute the old estimate. Loss sets a ceiling that is far too low, under which no probe is sent. In other cases the collapse explains the loss for 1 s, and the viewer yields to the download only then.

**Fix.** **Open.**

**Failed attempts.** Of 17 late downshifts in 757, probes under the ceiling left 12 to 14. Yielding as soon as later packets showed the download left 17.

**Test.** `TestLayersFitDifficultLinksInTime/drop-beside-download`, expected to fail on one of 200 seeds. No test bounds the rate, so CI would not notice a rise.
