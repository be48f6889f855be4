# restore-orphans-running-recording

**Found by** the model tester `operator-7`.

**How it showed.** A recording began after a backup, and ran when the host was lost. After the restore, its segments stayed in the bucket for ever: no list, retention or erasure had them.

**Cause.** The search adopts only recordings whose description names this cluster, and only the finisher wrote one.

**Fix.** A recorder writes a description when it has registered its session. It takes the IDs of the database and the store from the database.

**Cost.** One small write per session, and one read per recording. A recording that begins in an outage of the database needed [a further fix](database-outage-orphans-recording.md).

**Test.** `TestRecordingThatWasNeverFinishedIsListedAfterARestore`.
