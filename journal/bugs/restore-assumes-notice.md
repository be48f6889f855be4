# restore-assumes-notice

**Found by** the model tester `verify-captions`, with Chromium on real processes. The fix of [takeover-assumes-notice](takeover-assumes-notice.md) had left this case.

**How it showed.** A student's client never confirms the recording's notice. After a backup and a restore, a teacher types a caption of that student's earlier speech, and the recording publishes it. After a crash of the owner instead of the restore, it does not.

**Cause.** A member who joins during a recording needs no notice. A record that only its join has written takes the join's version from its key, and a restore moves that to the next generation. So the join seemed to follow every period.

**Fix.** The comparison uses the versions' revisions, which a restore keeps. By reading, the model tester `verify-late` found the same mistake in `Roster.ConfirmNotice`: a first confirmation after a restore was not stored, so a further takeover omitted that member's typed captions. It compares revisions too.

**Cost.** None.

**Test.** `TestRestoreConfirmsNoNotice`. The tester's case passes on real processes. `TestFirstConfirmationAfterRestoreSurvivesTakeover` failed without the second fix, which did not run on real processes.
