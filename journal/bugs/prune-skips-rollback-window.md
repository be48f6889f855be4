# prune-skips-rollback-window

**Found by** the model tester `t-ops`.

**How it showed.** Within 48 hours of an upgrade from the first version, `prune --keep 1d` deleted nothing.

**Cause.** It deleted only archived days, and during that window the events stay in the log.

**Fix.** It deletes those days from the log first. Each step invalidates a concurrent step of the archive.

**Cost.** The log has more records than the archive, so such a `prune` takes longer. Not measured.

**Test.** `TestPruneDeletesDaysThatAreNotArchived`.
