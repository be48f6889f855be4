# replay-infinite-loop

**Found by** the model tester `connectors`.

**How it showed.** A replay never answered, and occupied a core.

**Cause.** The hand-written binary search rounded its middle down to a record and made no progress if the queue started within one.

**Fix.** `sort.Search` over record numbers, with one store request per probe, which also observes the timeout.

**Test.** `TestReplayEndsIfQueueStartsWithinRecord`.
