# A truncated database crashed its controller at every start

**Found by:** the model tester `operator`.

**Symptom:** SIGBUS in the gate, 29 times in 30 s, although the other two members had a leader.

**Cause:** bbolt read its memory mapping beyond the end of the file, which `recover` does not catch by default.

**Fix:** The gate compares the file's size with that in the meta page, and reads with `debug.SetPanicOnFault`.

**Attempts:** A first test truncated the file to four pages, and passed without the fix.

**Cost:** None.

**Test:** `TestDamagedDatabaseWithHighestLogCountsAsLostDisk/truncated_before_root_page`.
