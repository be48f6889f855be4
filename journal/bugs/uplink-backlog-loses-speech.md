# uplink-backlog-loses-speech

**Found by** the model tester `clients-9`.

**How it showed.** A Chromium teacher's uplink stalled for 3 s, lost nothing, and drained at 100 Mbit/s. The recording lacked 0.6 to 2.6 s of sound, and had no gap.

**Cause.** An audio log had 32 entries, so a backlog that arrived between two services overwrote itself. The microphone's rate limit also admitted a burst of only 25 KB, which is 3.5 s of speech.

**Fix.** An audio log grows instead of overwriting an entry of the last 250 to 500 ms. A recorder's cursor reads the whole backlog, in batches of 32 indexes, because a slot has that many records for exact repairs. A listener still gets only the newest 32 entries, since older speech would delay its playout. The rate limit saves up to 100 KB of unused rate.

**Rejected.** The entries' arrival times cannot decide the growth, as they do for video: after a stall of the forwarder, the kernel's timestamps are already old.

**Limit.** After 5 s, a page replaces its transport, and the backlog is lost. A stall of 6 s was a marked gap of 6.2 s.

**Cost.** A grown log keeps its entries, 24 KB after a stall of 10 s. A microphone can send a burst of 100 KB, at the same mean rate. The CPU time is not measured.

**Test.** `TestRecorderGetsTheWholeAudioBacklogOfAStalledUplink`, `TestAudioLogGrowsOnlyForABacklog`.
