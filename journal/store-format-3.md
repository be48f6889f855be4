# One member migrates the store, and the others copy it

## Problem

Three releases wrote format 2 with different meanings, and each could start on the others' data. Readers of old records were spread over several packages, and a [rollback hid attendance](bugs/rollback-hides-archived-attendance.md). Format 3 needs one migration that preserves revisions, survives a crash, and leaves all members identical.

## Options for the migration

| Option | Result |
|---|---|
| The leader rewrites keys through Raft | Not built. Each write gets a new revision, and epochs and event IDs derive from revisions |
| Each member migrates its copy of the highest log | Not built. Two sets of four out of five members can select different logs. Raft would take the shorter result for a prefix of the longer |
| A backup and a restore | Not built. It raises the generation, which changes every version and holds joins for `lease.outage_duration` |
| The member with the highest log migrates, and installs the result as a pending restore | Chosen |

A pending restore already takes effect on a quorum or never. A migration sets bit 31 of the Raft term where a restore raises the generation above it, so it uses the same rules and keeps the generation.

Format 2 has no checkpoint. Each member therefore applies its whole log to a copy, and the migrating one compares hashes with the others at their last revisions. The first version stopped there, and a test with too low a stored index passed that comparison: the entries that were applied twice came after every other member's last revision. Members at the same log position now compare their final states. Writes that only the migrating member's database has are compared with nothing, and it logs a warning if no other member has a recent store.

## Options for stopping the earlier releases

| Option | Result |
|---|---|
| The generation key holds `3:N` | Used. It fails their gateways' reads and commits. By reading, their controllers would still run etcd, whose compaction passes the last checkpoint |
| Another cluster token, and so cluster ID | Used. They refuse to install such a log, and etcd refuses their Raft messages |
| Another name for the recovery service | Used. They cannot copy a new member |
| Move `member`, and leave a dangling symbolic link that fails their first rename | Not built. It is the only way found to make them exit, but its message explains nothing, and it breaks tools that copy the directory |

With their real binaries, all three keep running, log `store member cannot start yet`, never become ready, and leave the database and log unchanged (`TestUpgradeFromRelease`).

## Fixtures

`go test ./internal/gateway -run UpgradeFromRelease -release.update` builds each release from the git history, runs a school day on it, and saves a backup and a killed member's files. `TestRestoreFixtureOfRelease` opens them without the history. cbde377 has no archive, stored chat or revocation. The others archive only after an hour, so the test backdates a copy of one lesson's log records, and the release archives those.

Migrating 500,000 keys of 400 bytes took 24, 27 and 28 s from the start to three ready members ([method](store-checkpoints.md#cost)). No step rewrites those keys.
