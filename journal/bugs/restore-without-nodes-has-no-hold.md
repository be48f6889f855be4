# restore-without-nodes-has-no-hold

**Found by** the model tester `t-ops`, by reading.

**How it showed.** A store that was restored from a backup without registered nodes served at once, while later forwarders could still hold leases. Also, during any hold, commands could say "no global controller is the leader".

**Cause.** Only registrations of an earlier generation told the leader of a restore. A caller went on to the followers, and reported the last one's answer.

**Fix.** A restore writes the key `c/restore-hold`, and the leader deletes it after the hold. Earlier releases ignore it, so a later assignment also voids it. A caller returns the answer of a leader that holds.

**Cost.** Such a restore now also waits for `lease.outage_duration`.

**Test.** `TestRestoreOfBackupWithoutNodesWaitsForLaterLeases`, `TestEndOfRestoreHoldIsStored`.
