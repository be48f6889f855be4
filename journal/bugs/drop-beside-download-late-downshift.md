# drop-beside-download-late-downshift

**Found by** a model developer, in sweeps of `unstable-links.yaml`.

**How it showed.** If a fast link collapses beside a running download, 32 of 1,471 downshifts are late, and the slowest takes 5.7 s.

**Cause.** The download's window is many times too large, so for about a second only small packets pass the queue. They do not refute the old estimate. Loss sets a ceiling that is far too low, under which no probe is sent. In other cases the collapse explains the loss for 1 s, and the viewer yields to the download only then.

**Fix.** Partial. Loss of packets that left after the downshift shows the download after 200 ms, not 1 s. An overflow confirms a single slow sample. A backlog from before a collapse no longer replaces the collapse's sample. `collapse_test.go` and `TestSlowDownshiftsBesideDownloadAreRare` fail without them.

**Still open.** The mean capacity keeps the error of the first estimates for seconds. Below 300 kbps, and in queues of about 40 ms, the download is often not recognized.

**Attempts that harmed shared links.** Following the estimate instead of its mean for 1.5 s after a fall took the test's case from 17 to 3 late of 1,094. But five viewers on one shared link were then frozen for up to 72% of the time, against 39%. Correcting samples for jitter at the demand's rate during heavy loss took the runs of that case above 15% from 6 to 12 of 128. Both are worth another try once few-viewers-stay-frozen is fixed. Pausing instead of repairing, faster pacing of a backlog, and a floor of one tile gained nothing.

**Failed attempts.** Of 17 late downshifts in 757, probes under the ceiling left 12 to 14. Yielding as soon as later packets showed the download left 17.

**Test.** `TestLayersFitDifficultLinksInTime/drop-beside-download`, expected to fail on one of 200 seeds. `TestSlowDownshiftsBesideDownloadAreRare` bounds the rate, and is expected to fail since [the emulator keeps its backlog](emulator-drops-backlog.md).

**State at 3360fe69.** If a fast link collapses beside a running download, downshifts can be late. Below 450 kbps the only tile can stay late or suspended for over 4 s. Simulated on 24 seeds from 8840001, `TestLayersFitDifficultLinksInTime` has 41 of 1,117 downshifts.

**Bounding the fair share by the loss rate** gained nothing. On 30 paired unused seeds of a collapse beside a download, and of a download's start, late downshifts were 458 and 38 before. They were 542 and 56 with the share times the delivered part of the last 500 ms, 466 and 43 with only added tiles limited so, and 490 and 42 with the pacing rate divided by it. In the two traced runs, the download's backlog held the queue for up to 1.1 s, and its window then caused about a third of loss for 2 s, at a round trip that leaves time for one repair.
