# restore-lets-expired-device-replace

**Found by** the model tester `tester-lessons`.

**How it showed.** After a restore, an expired laptop's automatic rejoin replaced the phone's later session while that one reconnected.

**Cause.** Across generations, every disconnected session counted as a revived earlier one.

**Fix.** A restore keeps revisions, so a session that joined at a higher revision than the client has seen is later.

**Cost.** Not measured.

**Test.** `TestRejoinAfterRestoreReplacesOnlyEarlierSession`.
