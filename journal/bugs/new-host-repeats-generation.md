# A second restore on an empty host repeated event IDs

**Found by** the model tester `operator-7`.

**How it showed.** One backup was restored twice, each time without the history database or a running node. Both became generation 2, and 95 of the webhook's IDs named two events each.

**Cause.** Nothing on an empty host knows the earlier restore.

**Fix.** A restore raises the store's revision to the milliseconds since 2026. The generation can still repeat, but no version does while the clock is right and the store averages under 1,000 transactions per second.

**Rejected.** On paper: requiring `--min-generation` on every new host, which breaks the documented restore and relies on the operator's memory. A generation has 13 bits, too few for a time.

**Cost.** A restore uses 3% of the revisions for each year since 2026, and at most half.

**Test.** `TestSecondRestoreOnEmptyDisksRepeatsNoRevision`.
