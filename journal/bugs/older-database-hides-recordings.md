# older-database-hides-recordings

**Found by** the model tester `verify-recording`, with real processes, S3 and PostgreSQL.

**How it showed.** The database was replaced by a copy from before a recording, whose events had left the outbox.

1. If the URL's second host took over without an outage, the recording was not listed again. By the code, that lasted up to 6 hours.
2. If the recording had been updated shortly before, it stayed `pending` and published for ever. It could not be played, and no retention applied.

**Cause.** The search for unlisted recordings ran early only in a new term of the finisher, which needed a failed call. It also skipped each recording with a row, and the refilled update had created one without making it due.

**Fix.** Every 30 s, the finisher searches if the audit log's `history_gap` records have changed, or if the last search has failed. The search also adopts pending recordings that have a description in the storage.

**Cost.** One query per 30 s, and one listing per unfinished recording and search. A search that keeps failing is repeated every 30 s.

**Test.** `TestGapOfTheHistoryStartsASearchUntilOneSucceeds`, `TestLostRecordingWithARefilledUpdateIsFinishedAgain`.
