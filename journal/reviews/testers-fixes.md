# The testers' own fixes, and the last changed tests

The model tester `verify-late` read these changes since e29937d4. It wrote none of them.

| File | Change | Verdict |
|---|---|---|
| `internal/globalcontroller/clock_report_test.go` (3a4c2c50) | The test of school hours is an expected failure again. The tests of the stored lag and of monthly starts are removed, and that of two forward steps must pass | Accepted. It requires less, because [the fix was undone](../bugs/downtime-delays-expiry.md), and the README lists the bug. The expected failure is that of e29937d4, unchanged, and has the cause of the monthly one. The removed tests of the lag called removed code |
| `internal/events/ingest/ingester_test.go` (de9ee947) | A closure became `copyDatabase` | As strict: the same steps and assertions |
| The same file (4f96ad63) | An expected failure became a test | Stricter. It keeps the assertions, and adds the gap's period and a case without a loss. Its mock restore now removes every record, and its worker restarts there. The open case has its own expected failure |
| `internal/clusteradmin/voters_test.go` (2dc402f7) | Its setup became `addAbsentControllers` | As strict: the same steps and assertions |
| `internal/gateway/httpapi/handler_test.go`, `internal/recording/finisher/finisher_test.go` (c79cce25) | The setup waits for the schema's migration | Accepted. No assertion or timeout changed. Their first calls no longer meet a migration, which none of them asserted |
| `internal/media/congestion/closed_loop_test.go` (46fdf450) | `advance` passes its interval and sender to `advanceWithSender` | As strict: both values are the earlier ones |
| `web/test/gateway_outage.test.js` (64953af4) | One more import, and a new test | As strict |
| `web/test/teaching.test.js` (6688b330) | Waits for the microphone before each mute | Accepted. No assertion changed |
| `internal/forwarder/engine/keyframe_transfer_test.go` (8ae48925) | The tests of the refresh went with it | Accepted. The tests of e29937d4 are unchanged, and an expected failure is added |
| `api/signaling/testdata/traces/gateway_choice.txt` (b37ea160) | One more trace | Stricter |

The new Go tests of b37ea160, 8739bd2e, e9ce8a2f and 3bb46718 fail without their fixes. The Go changes of 8116eaf7 are the inverse of 13a16f5c, and 8ae48925 leaves the four source files of the refresh as in e29937d4.

## On real processes

| Fix | Run | Result |
|---|---|---|
| b37ea160 | Ten Go members, a shared URL and an outage of 15 s | 242 connections |
| 8739bd2e | `GET` and `HEAD` over HTTP/1.0, with errors and `Accept-Encoding: gzip` | Each `GET` has its exact length |
| e9ce8a2f | 72 resumes that name an ended, running or invalid lesson, half of them after the leader's crash | Each got a final refusal within two connections |
| 3bb46718 | Restores of an older and the newest backup. PostgreSQL is down while one member stays, one leaves, and an erased one leaves | One open row, one real leave and nothing of the erased member. Without the fix, the leave stays `unknown` |
| 3a4c2c50 | Starts 5 and 10 days ahead | The lesson stays. The build before deletes it |
| 3a4c2c50 | `history confirm-time` after a downtime of 12 hours, with one controller stopped | `prune` fails before it, and succeeds after it and after a restart |
| 22a8047a | Stalls of the uplink and of the recorder, right after a start | Each alone loses at most 0.1 s. [Both together lose speech](../bugs/stalled-recorder-drops-consented-speech.md) |
| a943ceb3 | Chromium recordings with mutes, pauses and a leave | No false gap |
| 4f96ad63 | Under load: two restores with SQLite; a restore and a later failover with PostgreSQL | No false gap, and the history matches the clients' record |
