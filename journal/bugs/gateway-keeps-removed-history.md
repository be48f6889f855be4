# A running gateway kept using a removed history file

**Found by** the model tester `verify-history-3`.

**How it showed.** `restore` refused a corrupt SQLite file. The operator removed it and restored again, and left the gateway running, both as the command advises. In 5 of 5 runs, that gateway still logged `database disk image is malformed` half a minute later. In two it answered history requests with 503 until its restart. No session was lost.

**Cause.** Its busy connections never closed, and kept the removed file open. New ones opened the restored file, so each statement used either.

**Fix.** The pool reuses a connection only while the path names the file that it has opened.

**Rejected.** On paper, a maximum age of connections: closing the last one deletes the `-shm` file, which a full disk may not take again.

**Cost.** One `stat` per use of a SQLite connection.

**Test.** `TestOpenDatabaseUsesTheFileThatReplacesARemovedOne`.
