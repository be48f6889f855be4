# older-database-serves-deleted-captions

**Found by** the model tester `verify-recording-2`.

**How it showed.** PostgreSQL failed over to a copy from before a recording's deletion, which the outbox no longer had. The link served the recording's captions and manifest again until the search of the storage repeated the deletion, for up to 22 s, in 3 of 4 runs.

**Cause.** A gateway caches each index, which has the captions. Only the tracks needed the deleted objects.

**Fix.** A request that uses a cached index first reads one byte of its object.

**Cost.** One small read per playback request. Until the search, the link gets 503 instead of 404.

**Test.** `TestCachedIndexOfADeletedRecordingIsNotServed`.
