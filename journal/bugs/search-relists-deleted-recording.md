# The search of the storage listed a deleted recording again

**Found by** the model tester `operator-10`. It is a remainder of [bucket-deletion-precedes-its-log](bucket-deletion-precedes-its-log.md).

**How it showed.** A recording that the backup lacked was deleted, and the host failed right after the answer. After the restore, it was listed again, and S3 kept its media.

**Cause.** The search repeats the logged deletions only for recordings that the database has, and adopts the others afterwards.

**Fix.** Before it adopts one of this cluster's recordings, it reads the log of its lesson. If that has the deletion, it deletes the objects instead.

**Cost.** One more listing per adopted recording; not measured.

**Test.** `TestSearchDeletesLostRecordingWhoseDeletionIsLogged`.
