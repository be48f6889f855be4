# A file system without block counts took no segment

**Found by** the model tester `verify-recording-3`. It was a regression of [the 32 MiB that segments leave free](backlog-takes-database-reserve.md).

**How it showed.** With `recording.directory` on a tmpfs without a size, no recording was ever finished. b5090c41 recorded there.

**Cause.** `statfs` succeeds with zero blocks on such a file system, which counted as a full disk.

**Fix.** Zero total blocks mean that the free space is unknown, also for the store's reserve.

**Cost.** None.

**Test.** `TestFileSystemWithoutBlockCountsIsNotFull`.
