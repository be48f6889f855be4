# A second restore of one backup dropped all new sessions

**Found by** the model tester `restore`.

**How it showed.** After one backup was restored twice onto empty disks, attendance answered 200 with 0 of 20 later sessions, and the webhook got none.

**Cause.** `restore` asked only the backup, the disk and the zone controllers, and so repeated generation 2. The database's cursor already contained those revisions.

**Fix.** `restore` exceeds every generation in the database's cursors, and needs `--min-generation` if it cannot read them. Each generation also has a random ID. If the number repeats anyway, the ingester sees another ID, forgets that position, inserts the records and counts a failure. Event IDs can then still collide, so its log asks for another restore.

**Rejected.** On paper: testing whether the cursor is ahead, which fails once the new store has passed it; refusing to ingest a repeated generation, because the next restore would skip its records; a generation from the clock, for which 13 bits are too few.

**Cost.** One key. A restore needs the database or the flag.

**Test.** `TestRestoreAndBootstrapOnEmptyDisksRepeatNoGeneration`, `TestStoreThatRepeatsGenerationLosesNoSession`, `TestMinGenerationNeedsDatabaseOrFlag`.
