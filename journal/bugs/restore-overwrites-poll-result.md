# A restore replaced a poll's result

**Found by** the model tester `clients-7`.

**How it showed.** A backup had an open anonymous poll with one vote, and the history its result with five. The restored lesson closed the poll again, and the API and the webhook then reported one vote.

**Cause.** The last close of a poll counted.

**Fix.** The database omits a close that has fewer votes than one of an earlier generation. The counts of a named poll are those of its last votes, unless some were erased.

**Cost.** After a restore, a batch with a poll reads the earlier audit records of its meeting. If a class votes again after the restore, and fewer students do, the first result stays.

**Test.** `TestPollThatClosesAgainAfterRestoreKeepsResultWithMoreVotes`.
