# restore-restarts-recording

**Found by** the model tester `operator-6`.

**How it showed.** After a restore of the store, a recording that had been stopped since the backup ran again and extended the published one. If it had been deleted, a new start reused its ID, and the media was discarded.

**Cause.** The restored roster was trusted about a consent that any later commit may have withdrawn.

**Fix.** The first commit on a head from an earlier generation stops the recording, before any request.

**Rejected and wrong guesses.** A paused recording would offer Resume, but under a finished ID, or under a new one that ends as `recording_failed`.

**Cost.** A restore also stops the recordings that were still running, including a policy's. Pages show that, and teachers start again.

**Test.** `TestRestoreOfTheStoreEndsTheRecording`.
