# An earlier release's controller does not exit on a later store

**Found by** a model's review of the journal. It is open.

**How it shows.** On a later store format, a global controller of an earlier release stays unready, but keeps running.

**Cause.** Those releases retry a store that they cannot use, as they do one without a quorum.

**No fix is possible.** A released binary cannot change, so only the data could stop it. It takes data that it cannot open for a lost disk, and would replace it.

**Failed attempt.** A directory in place of the file `reserve` makes b5090c41 exit with `truncate g/reserve: is a directory`. But it renames that directory meanwhile, so its next start keeps running. Its `restore`, which the rollback needs, fails with the same error.

**It does refuse.** Every node of a cluster with format 4 was started with b5090c41 for 25 s. No global controller, gateway or forwarder became ready, and the API answered 503. This version then served the same schedules and attendance. So no rollback can serve from that store by mistake, and an exit would only tell the operator sooner.

**Test.** `TestUpgradeFromFormat3AndRollback` checks the refusals. `TestReleaseExitsOnCurrentStoreFormat` is expected to fail.
