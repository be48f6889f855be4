# Removed tests and changed setups

The model tester `verify-overload-3` read these changes since b5090c41. It wrote none of them.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `web/test/support/known_bug.js` (8a2087f5) | No. A comment named a page that was removed | Unchanged |
| `orphans_test.go` loses both tests of the orphans' retention (cd1aeb92) | Yes. They required the deletion of media that the database does not know, also another cluster's | Yes. The replacement keeps 89 and 91 days, an earlier database and the foreign directory, and adds another cluster. The retention of 24 hours and the orphan with one recent object are gone with `DeleteExpiredOrphans`: an adopted recording expires like any other, and `spool_test.go` sets a retention |
| `bootstrap_test.go` (a9dc5ddd, 889b51cc) | No. A closure became `startEmptyControllers` | Unchanged |
| `spool_test.go` no longer calls `UpdateRecording` (cd1aeb92) | No. An update is now a command in the outbox | Yes. It keeps the state, duration, gaps, lists and deletion. `internal/recorder/cluster_test.go` changes the publication and the title through the API, and `TestLostRecordingWithARefilledUpdateIsFinishedAgain` reads the title from the database |
| `TestReadThatMayBeStaleNeedsNoCommit` is deleted (4b91b7a5) | Yes. It required an answer from an owner that may have been replaced, and that option is gone | Yes. `TestDeposedOwnerDescribesNoRoster` sends the old field and requires no roster |
| `TestFailoverOfOnlyThePublishersForwarderIsAGap` has 60 Mbps instead of 8, and a join has a timeout (64ce5cda) | No. It had met [a bug of placement](../bugs/class-refused-beside-idle-forwarders.md), which the larger limit hid. That is fixed, and has its own test | Yes. The assertion is unchanged, and the timeout only ends a hang. One run lost 1,740 ms of speech and marked it as `freeze`, so the setup still reaches the assertion |
| `limitFreeSpace` repeats a failed `Fallocate` (64ce5cda) | Yes. It had a race with the member | Yes. Only the setup is repeated, with the same free space, and it fails after 20 s |
| `screen_sharing.test.js` sends `reset_permission` before `allow_to_speak` (23f2ad34) | Yes. It relied on a call that lifted a mute, which the changelog now excludes | Yes. It still requires the microphone's tone alone, and the screen to be off |
| `TestOwnerPacesOnlyWaitingStudentsAndKeepsTheirConnections` (48616a79) | Yes. It required pacing from the first refusal | Yes. It keeps every assertion, and adds the unchanged intervals of the first minute |
| `measureRetryRate` (48616a79) | No. It was split for the new tests | Yes. The window is still minutes 10 to 20, with the same counts and limits. Both new expected failures match only their own assertion's message |
| `TestBackupOmitsFlippedBitWithoutThirdCopy` and `flipBitIfPresent` (d75955ce) | Yes. A checkpoint could move the page, so the flip could hit another record or none | Yes. One of three members is still down and the assertion is unchanged. A new one requires that the first member does not serve the intact value, although any error of that read satisfies it. A skipped offset is a page that no longer has the text |
