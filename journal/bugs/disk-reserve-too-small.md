# No member restarted after the store had filled its disks

**Found by:** the model tester `operator`.

**Symptom:** After an import had grown the store by 6 MB/s, every start failed with `no space left on device`.

**Cause:** The reserve followed the database only every 30 to 60 s. Also, a restarted member created none unless twice its size was free, which 20 GiB do not give a database over 6.5 GiB.

**Fix:** An existing reserve follows the database every 100 ms. A new one needs only 80 MiB of free space beside it.

**Cost:** Ten `stat` calls per second.

**Test:** `TestDiskReserveFollowsGrowthBetweenMaintenancePasses`. `TestRestartedMemberRecreatesReserveThatFitsLessThanTwice` shows the second cause, which the model tester `tester-operator` reproduced as `restart-drops-disk-reserve`.
