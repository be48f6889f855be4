# A restore kept a history file with a changed value

**Found by** the model that fixed [restore-keeps-corrupt-history](restore-keeps-corrupt-history.md), of which it is the remainder. Partly fixed.

**How it showed.** With one flipped bit in a name or a caption of the SQLite file, `restore` succeeded and kept that file, although the backup had the right value.

**Cause.** `integrity_check` covers only the structure and the indexed columns.

**Fix.** The backup's checksum covers its copy of the database. `restore` compares the columns that never change in the rows that both have: sessions, audit events, captions and webhook events. If one differs, it fails and changes nothing.

**Still open.** Nothing detects a changed value in a row that is newer than the backup, or in a column that can change, such as a retention, a recording's state or a quality summary. No other copy says what it should be, so a restore cannot. Only checksums at each write could. SQLite's `cksumvfs` extension adds them to each page, but `modernc.org/sqlite` 1.64 does not include it. A checksum column in every table was not tried.

**Cost.** A restore reads both copies of those tables once. It was not measured.

**Test.** `TestRestoreRefusesFileWithValueThatDiffersFromTheBackup`. `TestRestoreRefusesFileWithChangedValueThatTheBackupLacks` is an expected failure.
