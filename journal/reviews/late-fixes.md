# Late fixes of history, captions, schedule writes and reloads

The model tester `verify-late` wrote none of these tests or fixes.

| File | Verdict |
|---|---|
| `network/restore.test.js` | Accepted, and stricter. The expected failure is an assertion, and a click must then turn the microphone on. It fails without the fix, and passed on one core beside a busy loop |
| `finisher/captions_test.go` | Accepted. The expected failure required a due time of 0, and the test requires exactly 1 ms. With 0, a finish in progress would drop the new caption. A postponement fails both |
| `admin/full_disk_linux_test.go` | Accepted. Its helper functions are moved, split or given an optional parameter, and no assertion changes |
| `recorder/full_database_linux_test.go` | Accepted. It uses the moved helper function, and no assertion changes |

The fixes' new Go tests passed 10 times with `-race`.

## Real processes

These ran on one machine, once per case unless stated.

- **Reloads.** In Chromium and Firefox, a reload in a room keeps the microphone, also across a restore that keeps the room. A [second reload](../bugs/restore-returns-live-microphone.md) after a restore that changed the room could turn it on, which is fixed.
- **History.** Two runs had 567 erasures beside joins, recordings, restores, failovers, an import, a bootstrap and an upgrade from b5090c41. No session was wrongly deleted or kept. The checker flagged two short recordings that spanned the upgrade's full stop.
- **Captions.** With PostgreSQL and an S3 mock, 12 meetings sent backdated captions for 42 to 64 s after the stop. In two runs, each recording was ready after 50 to 52 s, and finally had every acknowledged caption once.
- **Schedule writes.** The longest write beside a paused, stalled or isolated global leader took 0.5 to 1.6 s. Beside an isolated leader of a shard it took 0.9 to 1.9 s, against 1.0 to 1.4 s before [the longer attempt](../bugs/slow-disk-refuses-schedule-writes.md) (9 faults each, no failed write).

## From reading only

`Roster.ConfirmNotice` compares whole versions. So it does not store the first confirmation of a member whose join a restore has moved to the next generation. After a further takeover, a typed caption of that member is omitted from the recording until the member confirms again. [That is fixed](../bugs/restore-assumes-notice.md).
