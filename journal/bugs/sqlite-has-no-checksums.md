# A restore kept a history file with a changed value

**Found by** the model that fixed [restore-keeps-corrupt-history](restore-keeps-corrupt-history.md), of which it is the remainder. Partly fixed.

**How it showed.** With one flipped bit in a name or a caption of the SQLite file, `restore` succeeded and kept that file, although the backup had the right value.

**Cause.** `integrity_check` covers only the structure and the indexed columns.

**Fix.** The backup's checksum covers its copy of the database. `restore` compares the columns that never change in the rows that both have: sessions, audit events, captions and webhook events. If one differs, it fails and changes nothing.

**Still open.** Nothing detects a changed value in a row that is newer than the backup, or in a column that can change, such as a retention, a recording's state or a quality summary. No other copy says what it should be, so a restore cannot. Only checksums at each write could. SQLite's `cksumvfs` extension adds them to each page, but `modernc.org/sqlite` 1.64 does not include it.

**Failed attempts.** Two kinds of index on every table make `integrity_check` cover all columns, and need no change of any statement. Each run inserted 30,000 sessions in batches of 2,000 events, on three shared AMD EPYC cores. The variants alternated, three times each.

| Index | Events/s | File | "Later Name" changed throughout the file | Other writers |
|---|---|---|---|---|
| None | 4,900 to 10,800 | 40.0 MB | Not detected | Work |
| A CRC-32 of the row, from a registered function | 3,600 to 6,600 | 41.4 MB | Detected by `integrity_check` | Fail with `unknown function` |
| A copy of all columns | 4,500 to 5,000 | 71.0 MB | Not detected, because both copies changed | Work |

Neither was kept. With both, a query still returned the changed name, so only a restore would notice, and could then only give up the file. The checksums cost 28 to 43% of the insertion rate in each round. They also make the file unwritable for any program without the function, which includes the earlier release after a rollback; Python's `sqlite3` showed that. A checksum column has the opposite fault: the earlier release would update rows without it, and intact data would count as corrupt after the next upgrade. So would the pages that it writes, with a port of `cksumvfs`.

**Cost.** A restore reads both copies of those tables once. It was not measured.

**Test.** `TestRestoreRefusesFileWithValueThatDiffersFromTheBackup`. `TestRestoreRefusesFileWithChangedValueThatTheBackupLacks` is an expected failure.
