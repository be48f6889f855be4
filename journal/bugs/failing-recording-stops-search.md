# One failing recording stopped the search of the storage

**Found by** a model's review of the finisher. Tests then reproduced it.

**How it showed.** While one recording could not be finished, a search that took over 10 s never ended. And a search stopped at the first unknown recording that it could not read. In both cases a restored database kept its deleted recordings, and lacked the later ones.

**Cause.** The search ran in the finisher's term, which ends with each failure so that another gateway tries.

**Fix.** The search has its own election, and continues after an unreadable recording. A gateway whose search fails resigns after 30 s. A corrupt entry of an access log is only logged: the model tester `operator-8` noted that it repeated the whole search every 30 s.

**Cost.** One more lease in the store, with two writes per second. Another gateway than the finisher's may hold a connection to the database.

**Test.** `TestSearchOutlastsTheFailureOfARecording`, `TestUnreadableRecordingHidesNoOtherFromTheSearch`, `TestOnlyAnEntryThatMayBecomeReadableRepeatsTheSearch`.
