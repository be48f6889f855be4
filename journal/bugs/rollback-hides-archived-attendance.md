# rollback-hides-archived-attendance

**Found by** the model tester `operator`, as a part of rollback-loses-events.

**How it showed.** After a rollback to the first version, archived attendance and a webhook backlog of over 2,000 events are invisible until the next upgrade.

**Cause.** The first version reads neither the archive nor the queue.

**Fix.** No earlier release starts on [format 3](../store-format-3.md), so none can show a part of its attendance. A rollback is a restore of the backup that the upgrade takes.

**Earlier attempts, within format 2.** See rollback-loses-events.md. A second examination, by reading both releases, led to no code:

- **A stored marker.** The first version's attendance read takes the meeting's roster, the generation and the meeting's log. The second release reads the same keys with a superset of the fields, so no record fails only the first. Its command line needs no leader. A committee record can break only its leader's failover, after which it still runs and misreads.
- **The data directory.** The first version takes an unreadable one for a lost disk, and copies a peer.
- **Refusing it a copy.** A member can recognize it, because it lacks `PollWitnesses`. That stops a rolling rollback, but not one of all controllers at once. The operator could proceed only by deleting events that today return with the next upgrade.

A third attempt wrote the archive back into the log with a prototype command, after a rolling rollback of real processes. The archive had 200 rows of 10 days, and one row was added afterwards.

| Attempt | Rows in the first version | Rows after the next upgrade |
|---|---|---|
| None | 1 | 201 |
| Move, default retention | 41 | 41: it deleted the others within 66 s |
| Copy, default retention | 41 | 241 in the second release: 40 twice |
| Move, `event_retention: 336h` | 201, but audit events had other IDs | 201 |

None is landed. The first version derives an event's ID and order from its record's revision, so every rewritten event gets a wrong one, and a webhook's receiver could not recognize a repetition. An automatic move cannot know the retention with which the gateways will restart, and a large one could reach that version's quota. A rollback of all nodes at once runs no new code, so only never archiving would cover it.

**Steps that lose nothing.** The same runs showed that the first version, with its default retention, deletes unarchived events after 48 hours: 160 of 200 backdated ones. docs/deployment.md now has the operator set `event_retention` and keep the new binary. With those steps, its commands showed every row and a backlog of 2,302 events under the first version. After the next upgrade all rows were present and all 2,306 events were delivered.

**Test.** `TestUpgradeFromRelease`, with the binaries of all three releases.
