# A new cluster took the database of a stopped one

**Found by** the model tester `verify-history`.

**How it showed.** A second cluster with the same database URL was bootstrapped while the first was stopped. Its API listed the first one's attendance, and both could then write to that database.

**Cause.** `bootstrap` took any history without a [heartbeat](second-store-ends-attendance.md) for that of its own lost store.

**Fix.** It refuses a PostgreSQL database with events, unless a running zone controller has known an earlier store, or the operator passes `--continue-history`. An embedded database has the cluster file's own path.

**Rejected.** On paper: comparing the clusters' certificate authorities. The URL is among the secrets, so a second cluster usually gets it with a copy of them all.

**Cost.** One flag after the loss of every disk and process. `restore` cannot tell a rehearsal from a recovery, and still refuses only the database of a running store.

**Test.** `TestBootstrapRefusesDatabaseOfStoppedCluster`.
