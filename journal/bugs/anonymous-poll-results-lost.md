# anonymous-poll-results-lost

**Found by** the model testers `history` and `record-5`.

**How it showed.** If everybody left during an anonymous poll, its acknowledged votes never reached the history.

**Cause.** If both timeouts of an empty lesson were equal, the owner had the roster deleted without the commit that ends the lesson. Only that commit closes the poll and writes its counts.

**Fix.** An owner requests the deletion only while no lesson runs, so every lesson ends in a commit.

**Cost.** One more commit per lesson, and its assignment lasts 0.5 s longer.

**Test.** `TestTimeoutOfEmptyLessonWritesResultOfAnonymousPoll`.
