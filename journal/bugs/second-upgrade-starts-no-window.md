# second-upgrade-starts-no-window

**Found by** the model tester `t-ops`, by reading.

**How it showed.** After a rollback to the first version and a second upgrade, the log was archived too early for another rollback.

**Cause.** Only the first archive step of a store looked for that version's records.

**Fix.** The first step of each process looks for such records that are later than the last step. It samples 400 records per hour, so it can miss a rollback of a few seconds.

**Cost.** Up to about 50 page reads per gateway process. Not measured.

**Test.** `TestEachUpgradeFromFirstVersionStartsRollbackWindow`.
