# A long read of the store never ended

**Found by** a model's review of the code.

**How it showed.** Only in a test. A read that takes longer than the store keeps a revision, one to two minutes, started again without end.

**Cause.** All pages were read at one revision.

**Fix.** After a compaction, each page is read at the newest revision, while a watch collects the changes. The result has the watch's version.

**Cost.** Such a read takes up to 1 s more. Others are unchanged.

**Test.** `TestReadThatOutlastsEachCompactionReturnsOneVersion`.
