# Second reading of two video tests, the scorer and the link emulator

The model tester `verify-media` had written none of these changes. Nothing was restored.

## Browser tests

| File | Change | Verdict |
|---|---|---|
| `web/test/network/video_switch.test.js` | The page times the first picture of 720p (d49636d1) | As strict for the product. The start of speech, the median and the limit of 1,000 ms are unchanged. The time omits only the test's own polling and cached statistics, up to about 100 ms. Each round now also requires 180p beforehand |
| `web/test/network/moving_screen.test.js` | Chromium's CPU adaptation is off (b55edef6) | Every wait and limit is unchanged. The old test required full sizes from a browser that may shrink them on an overloaded machine. Adaptation to the bandwidth remains on. The test no longer notices an encoding so costly that Chromium shrinks it |
| `web/test/support/browser.js` | Optional launch arguments | The default arguments are unchanged |
| `web/test/support/client_page.js` | `waitForSessions` | The same timeout and condition. It rethrows every error, with statistics |
| `web/tools/test-network` | `video_switch.test.js` runs alone | Every file still runs once, and each failure sets the exit status |
| `web/test/page_integrity.test.js` | The click follows two frames (792946de) | As strict. The guard reads the click's timestamp, which is fixed beforehand, and no assertion changed |
| `web/test/support/site.js` | It exports `addTURNHosts` (8f4a83cd), and ends its nodes before deleting their directory (cd18fcd2) | Neither affects an assertion |

## Scorer, checker and emulator

The paths are under `internal/loadtest`.

| File | Change | Verdict |
|---|---|---|
| `score/reference.go` | An announced turn under 1 s counts (6a823a29) | Not looser. An announcement can only restore a turn of the schedule, for an admitted speaker and within 2 s. Its tiles are then due, with the exclusion that every scheduled change of speaker has. An unscheduled announcement excuses nothing, and turns from 1 s still count without one |
| `generator/observer.go`, `history/speaker_view.go`, `history/contents.go`, `history/encoding.go`, `history/historytest/directory.go` | The record `SpeakerView` (6a823a29) | It is a client's record. The tiles are updated as before, and earlier kinds of record keep their numbers |
| `link/link.go`, `link/rate_changes.go`, `link/queue_test.go` | A shrinking queue keeps its backlog (459959cd) | Stricter: a fall leaves a longer delay. New packets are still dropped above the limit, which the test asserts |
| `simulator/difficult_links_test.go` | The limit of 74 slow downshifts became an expected failure up to 220 (459959cd) | The harder link shows an open bug. 74 remains the correct limit, but a rise up to 220 goes unnoticed |
| `checker/degradation.go`, `checker/media.go`, `score/degradation_order.go`, `score/summary.go`, `score/tally.go` | Check 9 compares the order of degradation (39902772) | Stricter: it only adds violations |
| `checker/throughput.go`, `report/report.go`, `score/meeting.go`, `score/scorer.go`, `scenario/storm.go`, `scenario/metrics.go`, `scenario/roster_churn.go`, and `scenarios/store-overload.yaml` at the root | The lowest 5 s of a surge, and the joins of the busiest 90 s (39902772) | Stricter: every earlier sample and criterion remains |

## New tests without their fixes

`TestShortTurnCountsOnlyIfItWasAnnouncedInTime`, `TestLateFeedbackDoesNotStopSendingAtThePacersOwnQueue` and 4 of the 5 cases of `sender_parameters.test.js` fail.

## The pacer with a real browser

A Chromium viewer had 360p on 680 kbps, with a round trip of 40 ms. The table has the time without a picture under 400 ms of age, in 3 rounds per cell. Neither build froze at the lost feedback alone, so these runs do not show cab0a7b9's gain either.

| Fault of 700 ms | 792946de | With cab0a7b9 |
|---|---|---|
| No uplink | 0 | 0 |
| No path | 1.5 to 1.6 s | 1.5 to 1.7 s |
| No uplink, and a lasting fall to 350 kbps | 0.6 to 1.8 s | 0.7 to 1.8 s |
