# event-identity-and-order

**Found by** the model testers `suspects` and `lessons`.

**How it showed.** IDs of `changed` events repeated after a restore. A replacement's `left` and `joined` had no documented order. A refused schedule or drain was audited as a change.

**Cause.** The key of a change had no generation. One commit's events share `roster_version`. The record precedes the change, and stayed whatever the answer.

**Fix.** The key ends with the generation. The last part of `id` has always ordered the events of one commit, and the description now promises that; a new field for it was tried and removed as redundant. A final refusal deletes its records; after a 503 they stay, because the change may have applied.

**Test.** `TestChangeIsIdentifiedWithItsGeneration`, `TestOnlyAcceptedScheduleIsAudited`.
