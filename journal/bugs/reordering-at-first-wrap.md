# reordering-at-first-wrap

**Found by** the model tester `media`.

**How it showed.** A stream whose first packets arrived as 0 and then 65535 delivered its keyframe twice.

**Cause.** `ExtendSequence` returned 65535 for -1, so the log restarted ahead and requested what it had forwarded.

**Fix.** Such a packet is older than the log, and is ignored.

**Cost.** If it starts a keyframe, viewers need another one.

**Test.** `TestIgnoreLatePacketFromBeforeFirstWrap`.
