# shutdown-keeps-defragmentation-lock

**Found by** a model, by reading.

**How it showed.** A member that was stopped during a defragmentation left its lock in the store, so no other member defragmented for 10 minutes.

**Cause.** The shutdown cancels the context and waits for the defragmentation. The release, and the transfer of a leadership that the member wins meanwhile, used that context.

**Fix.** Both ignore the cancellation.

**Cost.** Without a quorum, such a shutdown takes up to 10 s longer.

**Test.** `TestCanceledDefragmentationReleasesItsLock`.
