# An erasure depended on the gateways' and the operator's clocks

**Found by** the model testers `core-8` and `operator-8`.

**How it showed.** A later session at a gateway with a slow clock never reached the attendance. An earlier one at a gateway with a fast clock returned after a failover of the database. With the operator's clock an hour ahead, `--delete-recordings` also deleted the recordings that started in the next hour.

**Cause.** The tombstone compared the events' times with the cluster's, and the erasure of recordings had the command's own time.

**Fix.** The erasure's record has the last version of each outbox, which decides for every later insertion. A moved meeting continues above its source's versions, so the shard count of that time suffices. Ended sessions have no version, so the record's time is raised to that of the participant's latest stored row. The erasure of recordings takes the cluster's time.

**Limits.** Times still decided for a later session that a refill inserts before the erasure, until [a later fix](refill-erases-later-session.md). Recordings and quality summaries have [their own fix](erasure-follows-recording-clock.md).

**Cost.** SQL migration 009, two fields of the outbox's record, and three queries per erasure.

**Test.** `TestErasureCoversExactlyTheEarlierSessionsWhateverTheirClock`, `TestErasureOfRecordingsUsesTheClusterTime`.
