# A rehearsal's restore took the database of a stopped cluster

**Found by** a model's review of the journal. A test then reproduced it.

**How it showed.** A backup was restored on other machines with a copy of the cluster file, while the real cluster was stopped. The rehearsal then wrote to the real PostgreSQL database.

**Cause.** `restore` refused only a database with a heartbeat.

**Fix.** Every restore of the global controllers needs `--continue-history` beside a PostgreSQL database that has events or cannot be read.

**Failed attempt.** Requiring the flag only on empty disks at other addresses than the backup's. A rehearsal on a copy of the hosts has the same addresses and disks, and took the database. With `--min-generation`, so did one that could not yet reach it.

**Cost.** One flag for each restore beside PostgreSQL.

**Test.** `TestRestoreRefusesDatabaseOfStoppedCluster`.
