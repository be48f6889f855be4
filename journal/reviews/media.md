# Second reading of the changed media tests

A model that had written none of them read the changes to existing tests since b5090c41.

## Restored

| Test | Change | Now |
|---|---|---|
| `TestSaturatedLoop…` | Its limit of padding rose from 18 to 20% | The old limit was not wrong. The loop pads 19.2%, which is an expected failure, and fails above 19.5% |
| `TestDeferredViewerKeeps…` | It expects a deferral of one picture instead of two | That is right, but its 12 lost reports then spanned less time, and it also passed without the code that it tests. With 16 it fails without that code again |
| `short-queue`, `fifteen-viewers-fit-in-time` | Expected failures on 24 seeds became passing cases on 8 | The bug is rarer, and still open: 2 and 1 of 120 seeds have a late downshift (1 to 96, and 24 from 8840001). Both run on those 24 seeds again, where they may fail twice, and only by check 10. The 8 passing seeds remain beside them |

## Confirmed

| Test | Why the new one is as strict |
|---|---|
| `TestDeferMorePictures…` | It asserted the wait for a third picture, which [caused freezes](../bugs/admission-leaves-no-margin.md). The tolerance is the same |
| `TestCapacityFollowsTheCPUTime…` | The capacity fell from 98 to 88% of the CPU on purpose, and the expected value with it. The tolerance is the same |
| `TestCollapseLastsUntil…` | It asserted a pause of a viewer without loss or delay, which was the bug. Its assertion remains for loss, and two were added |
| `TestSlotStatusApplies…` | A joined client must now apply a report that is newer than its gateway's status. The old assertion holds after such a status, and another test covers the rest |
| `TestLimitKeyframesOfConsecutiveJoins`, `TestLoopThatLosesCPU…` | A lower limit, and more cost factors. Those of b5090c41 keep every assertion |
| The link emulator (459959cd) | The old test asserted a drop that Linux does not make. The limit of 74 slow downshifts is unchanged, and 187 are an expected failure |
| The browser tests (510c999e) | Each change removes an allowance or adds a bound |
| The checker and the scorer (39902772) | They only add a check and criteria |

## Changes since 4cab3940

Another model read these. Figures are simulated on both builds, on seeds from 8840001 unless noted.

| Test | Change | 4cab3940 → now | Verdict |
|---|---|---|---|
| `short-queue`, `fifteen-viewers-fit-in-time` | No failure on 8 seeds and 2 of 24 became 3 of 32 | 1 → 1 and 1 → 0 of 32 fail | Looser. **Restored** |
| `TestFewViewersKeepMainTiles…` | No freeze on 4 seeds became 2 and 8 failures of 32 | Three viewers 7 → 0. Five viewers 5 → 3, of which 1 → 2 by freezes | Stricter for three, but looser for the freezes of five. The 4 seeds are **restored** beside the bounds, and rejected one [attempted fix](../bugs/ramp-freezes-returning-tiles.md) |
| `freezes-are-brief` | One seed became 12 failures of 24, by check 10 only | 14 → 9 of 24 | Confirmed. The one seed passed by chance, 4cab3940 fails the bound, and freezes are now judged on 24 seeds |
| `TestNewcomersShareKeyframes` | Up to 18 keyframes on one seed became 13 in 5 of 12 runs | 17 or 18 in all → 13 in 3 | Stricter. The first frame keeps its limit in every run |
| `TestCollapseOfSeparateLinks…` | An expected failure without a limit became at most 300 freezes | 1,154 → 95, on seeds 1 to 24 | Stricter |
| `regressionLimits` | Five limits fell, and none rose | | Stricter |
| `TestStalledForwarderWithIdleCPU…` | Its expected failure must now pass | | Stricter |
| `TestDurableScenariosRefuseNoSession` | Five cores instead of one, and no refusal instead of 75% | Not measured | Accepted by reading: the scenarios pin no cores. The README lists the store's saturation |
| `TestSilentTURNServerFreezesDistant…` | An expected failure may now pass | Not measured | Accepted by reading: the freeze is close to its unchanged limit, and the README lists the bug |

Each of these bugs has a row in the README's known issues.

## Consent, nominations and TURN since 745102ed

Another model read these, and checked them with 21 mutations of the forwarder, the Go client and the path monitor. Three survived, and now fail a test: a response after the consent timeout, a stale probe's response, and a TCP stall of one round trip instead of two.

| Test | Change | Verdict |
|---|---|---|
| `consent_test.go` | No media before consent on any port, instead of 1 s. A refusal is no consent, which replaces an expected failure | Stricter |
| `path_selector_test.go` | The first check after a silence moves to the other server instead of probing it | As strict, with two more assertions |
| `TestSilentTURNServerFreezesDistant…` | An expected failure must now pass. It waits for both allocations, and watches three more round trips | Stricter. Without the client's switch or the forwarder's repetition it measures 2.3 s. It still uses real time: with `-race`, 40 runs beside 24 busy loops on 2 cores took 1.43 to 1.48 s of its 2 s, so only a stall of over 0.5 s fails it |
| `turn_probe_test.go` | A server with an unknown certificate is listed as unreachable | Confirmed. That list no longer means "down", and the page names both causes |
| `external_turn.test.js` | Its assertions became the first of five cases | Stricter. It, `ice_restart.test.js` and `distant_turn.test.js` passed 3 of 3 runs, side by side on 4 cores |
| `transaction_test.go` of the TURN server | Three expected failures became nine cases that must pass | Stricter |
| `TestHandshakeFollowsThePathThatTheClientUses` | Its client sent DTLS before the ClientHello, which [hid a bug](../bugs/firefox-keeps-one-way-path.md) | Replaced by four cases, which include the earlier one |
| `TestNominationMovesSession…` | Its client answers the consent request | The assertions are unchanged. A better path without consent must no longer move the session |
| BigBlueButton's `state=any` | It includes the unfinished recording, which replaces an expected failure | Confirmed. The earlier list is now asserted for a request without `state` |

## Changes since 745102ed

A third model read these. None loosens a scenario, the checker or an assertion.

| Test | Change | Verdict |
|---|---|---|
| `TestTokenBucketThatAggregatesBurstsKeepsItsLayer` | 22 rates from 675 to 1,200 kbps instead of 4 | Stricter: it keeps those 4 and the assertion. Neither it nor the narrow bucket's expected failure covers 580 to 650 kbps |
| The four expected failures in `failing_scenarios_test.go` | New | They use fixed seeds and simulated time. Three runs on an overloaded machine, with different `GOMAXPROCS`, gave identical figures |
| `TestSurvivorsOfAFailureHaveIdleTimeAtFullQuality` | At most 0.881 cores at a cost factor of 1.1, instead of 0.88 at 1 | Stricter |
| The load generator | Each session keeps its TLS session tickets | Accepted by reading: Chromium and Firefox [do too](../bugs/reconnection-waits-behind-newcomers.md). Its members all get the gate's priority, which is untested for Safari |
| The gate's tests, and the meeting's fake client | A required option that recognizes no reconnection, and the join cache's parser | The assertions are unchanged |
| `connection_slots_test.go` | The fixture records what it is sent, and names another gateway | The assertions are unchanged |

**Browsers.** 745102ed and 9ad3dcfc ran side by side, each with a Chromium camera and one viewer. Most conditions ran once.

| Condition | 745102ed → 9ad3dcfc |
|---|---|
| 0.5 to 5% loss, up to 40 ms of jitter, round trips of 160 ms (Chromium) and 240 ms (Firefox) | Both keep 720p, with concealed audio within 0.5 percentage points of each other |
| `tbf` at 900 and 1,000 kbps, 35 s | 39 → 2 keyframes |
| 14 upshifts from 360p on an unlimited downlink, while the uplink stalls for 400 ms of each second | 2 → 3 pass through 180p |
| `tbf` at 820 kbps, soon after the camera's start | Both can stay at 180p for the whole 15 to 25 s, although the 360p stream has about 420 kbps. Two traces had the right estimate. The probable cause is the mean size of the first keyframes, which only another keyframe updates |

## The estimator and group fixes since e29937d4

The model tester `verify-captions` read 53192279, 7f089327 and cb2c05c6. It wrote none of them.

| File | Change | Verdict |
|---|---|---|
| `internal/loadtest/scenario/parse_test.go` | Also parses `scenarios/situations` | Accepted. It only adds inputs |

Chromium behind `tbf` or an nftables policer, on a busy host, with canvas cameras that sent 5 or 6 pictures per second. The samples are too small to show a difference of a few percent.

| Case | e29937d4 | With the fixes |
|---|---|---|
| A tile and speech, 5,000 to 330 kbps, a queue of 60 ms: lost packets in each of 5 falls | 2, 0, 0, 144, 17 | 2, 4, 1, 2, 1 |
| The same behind a policer | 50, 126, 38, 27, 25 | 33, 51, 59, 33, 29 |
| Five viewers share a line that falls to 1,400 kbps: median of lost packets in 7 falls | 19 | 30 |
| The same: falls after which a sixth tile plays within 6 s | 5 | 1 |

Four tiles without audio showed [aggregated-pictures-hide-fall](../bugs/aggregated-pictures-hide-fall.md) in both builds, and more often with 7f089327. On a line of 700 kbps, too narrow for one tile per viewer, both lost 340 to 590 packets in 10 s and concealed 0.8 to 1.5 s of speech per viewer, in 4 falls each.
