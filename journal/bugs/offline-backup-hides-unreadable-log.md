# offline-backup-hides-unreadable-log

**Found by** a model, by reading.

**How it showed.** With an absent or unreadable write-ahead log, `galemeet backup --data-directory` omitted the comparison with that log and printed nothing.

**Cause.** `WriteOfflineBackup` dropped the error of `readState`.

**Fix.** It logs a warning with that error, as an online backup without a second member does. It still saves the database: this command is the last resort, and the backup needs no log.

**Test.** `TestOfflineBackupComparesDatabaseWithItsLog`.
