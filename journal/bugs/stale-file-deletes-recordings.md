# stale-file-deletes-recordings

**Fixed.** Found by reading, in the independent promise check.

**How it would show.** An operator raises `recording.retention` to a year, and one gateway keeps its earlier cluster file. Within a minute of that gateway's election, every recording of over 90 days is deleted permanently. Backups have no media. A mistyped `9d` had the same effect, without a question.

**Cause.** The elected gateway used its own file's value, as it once did for attendance.

**Fix.** The key is gone. The history database holds the retention, and `galemeet recording retention` changes it, with an audit record and `--delete-older` for a shorter one.

A new database has the default of 90 days and knows no earlier recording. After `galemeet history attach`, it would therefore have deleted older media within 6 hours. It now deletes no unknown recording until it has itself been in use for one retention.

**Tests.** `TestBackupRestoresEmbeddedDatabase`, `TestNewDatabaseKeepsEarlierRecordingsForOneRetention`.
