# A rehearsal's restore took the database of a stopped cluster

**Found by** a model's review of the journal. A test then reproduced it.

**How it showed.** A backup was restored on other machines with a copy of the cluster file, while the real cluster was stopped. The rehearsal then wrote to the real PostgreSQL database.

**Cause.** `restore` refused only a database with a heartbeat.

**Fix.** It also refuses a used one if no global controller has an address of the backup's, and neither the data directory nor a zone controller has known a store. `--continue-history` confirms a real move, or a copy of the database.

**Failed attempt.** Requiring the flag for every restore beside PostgreSQL. That refused the released `restore` command, and a flag that stands in every runbook is also in the rehearsal's, so it protected nothing. It was reverted.

**Open.** A restore at the backup's own addresses is the documented replacement of lost machines, and nothing tells a rehearsal from it. The model tester `verify-history` ran one on real processes. The original's present member ended as `unknown`, and the rehearsal's session reached the attendance and the webhook. When the original started again, it served lessons, but [was refused the database](returning-site-corrupts-history.md): history requests got status 503. After a backup and a restore, it inserted the events that its outbox had kept. The real leave replaced the `unknown` end, and the rehearsal's own session stayed.

**Cost.** One flag for a restore at other addresses.

**Test.** `TestRestoreAtOtherAddressesRefusesDatabaseOfStoppedCluster`. `TestStoppedStoreKeepsItsHistoryAfterRehearsal` is an expected failure.
