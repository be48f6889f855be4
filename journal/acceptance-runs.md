# Scenarios on new seeds

Real processes, one run per seed, without the scenarios' CPU pinning. "8-core" runs each had their own AMD EPYC VM; "local" runs had reserved cores of one 32-vCPU VM. Every run of these series is counted. A run is invalid if the generator's delay exceeds 10 ms at p99.

| Scenario | Commit `9cb69d4`, seeds 7101 up, 8-core | `866e2a5`, 7201 up, 8-core | `8fcc0e6`, 7301 up |
|---|---|---|---|
| `smoke` | | | 1 of 1 |
| `node-faults` | 2 pass, 3 invalid | 5 pass, 1 invalid | 8-core: 2 pass, 6 invalid. Those 6 seeds on 14 local cores: all pass |
| `forwarder-crash` | invalid | | 5 of 5 on 28 local cores |
| `relay-faults`, `overlapping-faults` | first: 1 of 1 | | 1 of 1 each |
| `link-steps` | 3 of 3 | 3 of 3 | 3 of 3 |
| `school-hour` | 1 pass, 1 fails, 1 invalid | 4 pass, 2 fail | 2 pass, 1 fails |
| `unstable-links` | fails | 3 fail | fails |
| `provider-collapse --scale 0.3` | invalid | | passed once, on 28 local cores |
| `period-change` | 3 of 3 | | 2 pass, 1 invalid |
| `overflow` | 3 of 3; no zone starts at scale 0.3 | | 1 pass, 2 fail |
| `overload` | 3 of 3 | | 2 pass, 1 fails |
| `hot-forwarder` | 1 fails, 2 invalid | | 3 fail |
| `herding` | invalid | | passed once, on 28 local cores |
| `assembly` | invalid | | not run |

On the last commit, 10,000 further seeds of the fault simulation (from 500000) had no violation.

## Causes

| Failure | What the histories show | Next step |
|---|---|---|
| `school-hour` 7101, 7201, 7203: one downshift of 2.4 to 2.5 s | The link drops up to 1.5 s before the kill. In 7201 four base layers plus 63 kbps for a silent previous speaker just miss the limit, so a reference tile stays suspended until the fault | Release a silent speaker's reservation before a base layer is suspended |
| `school-hour` 7302: 96.9% smooth | 33 sessions have main-tile freezes. The generator's delay reached 38 ms in some intervals, although the run as a whole was valid. Not diagnosed further | Repeat on more cores |
| `unstable-links`: 1 to 7 late downshifts per run | Token buckets and long round trips | `bandwidth-estimator.md` |
| `overflow` 7301, 7302: 5% refused | In 7301 the start was requested at 34 s, and arrivals then steepened | Trigger on the reservations of new meetings sooner |
| `overload` 7302: one base layer lost for 1.2 s | The estimate of a 1,120 kbps mobile link fell to 949 with a queue of about 50 ms, and the fifth tile was suspended. This may also explain the base-layer freezes of large school hours | Require a lasting queue before suspending a base layer |
| `hot-forwarder`: migration freeze 0.8 to 1.2 s | The throttle freezes viewers before the move commits | Shed sooner |

## What the invalid runs showed

- `node-faults` needs more than 8 cores on some seeds. On saturated machines (7104, 7303) the forwarders measured almost no capacity and refused re-homing, which check 8 reports. Seed 7104 no longer did so on `866e2a5`; 7303 did on `8fcc0e6`.
- `herding` on 8 cores stalled its publishers for seconds, and 22 viewers switched layers between keyframes. The Go client had discarded the rest of a started picture after its sent packets had left the history. That is fixed and has a test.
- `forwarder-crash` on 16 local cores was valid twice. Seed 7102 passed. In 7101 a stall at 11 s made the leader move 33 meetings during the arrivals, and one publisher sent 13 keyframes in 10 s against a limit of 12.

## After the work on tails, moves and CPU

The same method. Every run is counted. `hot-forwarder`, the full `provider-collapse` and the scaled `school-hour` had their pinning.

| Scenario | `f7eff17`, seeds 9101 up | `1c347e0`, 9201 up |
|---|---|---|
| `smoke`, `relay-faults`, `overlapping-faults`, `overflow-400` | 1 of 1 each | |
| `node-faults` | Invalid on 8 cores; passes on 16 | |
| `forwarder-crash` | 2 of 2 | |
| `link-steps`, `school-hour` | 3 of 3 each; scale 4.6 passes with 527 per core | 3 of 3 each |
| `unstable-links` | 1 of 3: three downshifts of 2.0 to 2.2 s | |
| `provider-collapse --scale 0.3` | 3 pass, 5 invalid; the full size passes | 3 of 3 |
| `herding` | 3 of 3 | 1 of 1 |
| `period-change` | 3 of 3 | 3 of 3, two after an invalid run |
| `overflow` | 3 of 3; none starts a zone at scale 0.3 | 3 of 3, each after an invalid run |
| `overload` | 3 of 5: seeds 9102 and 9104 have one base-layer freeze | 3 of 3 |
| `hot-forwarder` | 2 of 3: migration freeze 200, 300, 467 ms. `7a73250`, alternating: 1,667, 467, 1,033 | 1 of 1: 200 ms |
| `assembly` | 3 of 3. `7a73250`, alternating: 0 of 3 | 1 of 1 |
| `school-day`, simulated | Passes on its own seed. Seed 9101 has no violation or refusal, but draws only 2,397,369 sessions | |

During the five invalid provider runs, the host withheld over 3 vCPUs. Three of them also had only 8 cores. The invalid `overflow` and `period-change` runs shared 8 cores with each other; `overflow` 9202 then had two base-layer freezes of about 200 ms.

The independent promise check also passed on `1c347e0`, with seed 77105 and 18 faults.

### The freezes of `overload`

Both came while cameras were being switched, and a second run of 9102 had none. A virtual-time scenario concentrated the case: ten classes with a strip of thumbnails on 1.1 to 2.4 Mbit/s, in which 90% of the cameras are turned on twice. Unexplained freezes in three seeds:

| Variant | Freezes |
|---|---|
| `f7eff17` | 71 |
| Reserve a stopped tile's rate for 600 ms | 69 |
| Start new thumbnails only after the main tile's downshift | 51 |
| **End the collapsed state after the recovery** | 2 |
| The last two together | 1 |

My first two guesses assumed an overloaded link. The timelines showed a main tile that paused with only 166 ms of delay. `ShouldPause` read a flag that stayed set after a collapse, so every later downshift of that viewer paused at 120 instead of 550 ms of queue. Only that line was changed; the other variants were discarded without a commit. Seed 9104's main tile had also risen into the rate of a briefly absent thumbnail, which can still happen.

## After the work on budgets, outages and links

Real processes. Each run had an 8-vCPU AMD EPYC VM with 31 GiB to itself. In the runs of `5779084`, the host withheld 2% of the CPU time at the median and up to 17%. Of 119 runs, 62 pass, 31 fail and 26 are invalid.

On `8c68472`, 10,000 further seeds of the fault simulation (from 700000) had no violation. A [36-minute soak](soak.md#third-run) passed.

Some scenarios were changed to fit 8 cores. Their pass criteria were not.

| Scenario | Change |
|---|---|
| `forwarder-crash`, `hot-forwarder-multicore` | No pinning |
| `camera-surge`, `cpu-overload`, `full-fleet-failover` | One core per forwarder instead of two, one control core, and the rest for the generator. `admitted_session_count` keeps its bound for two cores (1,100 in the first, 3,200 in the last), so those two scenarios fail it in every run |
| "Pinned" | 3 cores for the forwarders, 2 for the control nodes and 3 for the generator |
| Smaller `assembly` | The declared size and the egress limit shrink in proportion |

`mobile-traces` replays recorded LTE downlinks, which are not in the repository. An invalid run shows the generator's delay at p99. Check 9 counts base-layer freezes and suspensions, and check 10 downshifts that take over 2 s.

| Scenario | Commit | Seeds | Scale | Result | Failing checks and criteria |
|---|---|---|---|---|---|
| `assembly` | `8c68472` | 12101 | 1 | invalid (54.8 ms) | check 9 × 1, `smooth_session_share` 0.9107, `join_to_first_frame_p99_ms` 1,683, `migration_freeze_p99_ms` 667 |
| `assembly`, 1,500 members | `5779084` | 12201 | 1 | fail | `migration_freeze_p99_ms` 533 |
| `assembly`, 2,000 members | `8c68472` | 12101 | 1 | invalid (20.7 ms) | `smooth_session_share` 0.9805 |
| `busy-households` | `8c68472` | 12101 | 1 | fail | check 10 × 4, `downswitch_share_within_2s` 0.9907 |
| `busy-households` | `5779084` | 12201 | 1 | fail | check 10 × 1, `downswitch_share_within_2s` 0.9975 |
| `busy-households` | `5779084` | 12202 | 1 | fail | check 10 × 1, `downswitch_share_within_2s` 0.9978 |
| `busy-households` | `5779084` | 12203 | 1 | pass | |
| `camera-surge` | `8c68472` | 12101 | 0.25 | invalid (10.9 ms) | check 9 × 11, `admitted_session_count` 522 |
| `camera-surge` | `8c68472` | 12101 | 0.15 | fail | check 9 × 896, `admitted_session_count` 512, `thumbnail_freeze_share` 0.0071 |
| `camera-surge` | `8c68472` | 12102 | 0.15 | fail | `admitted_session_count` 532 |
| `camera-surge` | `8c68472` | 12103 | 0.15 | fail | `admitted_session_count` 519 |
| `camera-surge` | `bef4475` | 12101 | 0.15 | fail | check 9 × 435, `admitted_session_count` 498 |
| `camera-surge` | `bef4475` | 12102 | 0.15 | fail | `admitted_session_count` 532 |
| `camera-surge` | `5779084` | 12201 | 0.15 | fail | `admitted_session_count` 510 |
| `camera-surge` | `5779084` | 12202 | 0.15 | fail | `admitted_session_count` 505 |
| `camera-surge` | `5779084` | 12203 | 0.15 | fail | `admitted_session_count` 475 |
| `control-outage` | `8c68472` | 12101 | 1 | invalid (72.7 ms) | |
| `control-outage` | `8c68472` | 12102 | 1 | invalid (1,179.6 ms) | `smooth_session_share` 0.0075, `main_freeze_share` 0.05 |
| `control-outage` | `8c68472` | 12103 | 1 | invalid (145.4 ms) | `smooth_session_share` 0.7357, `main_freeze_share` 0.0066 |
| `control-outage` | `8c68472` | 12104 | 1 | invalid (200.7 ms) | check 9 × 1, `smooth_session_share` 0.944, `main_freeze_share` 0.0024 |
| `control-outage` | `8c68472` | 12101 | 0.6 | invalid (15.9 ms) | |
| `control-outage` | `8c68472` | 12102 | 0.6 | invalid (1,278.0 ms) | `smooth_session_share` 0.0085, `main_freeze_share` 0.045 |
| `control-outage` | `8c68472` | 12103 | 0.6 | invalid (10.2 ms) | |
| `control-outage` | `8c68472` | 12104 | 0.6 | invalid (239.6 ms) | `smooth_session_share` 0.5156, `main_freeze_share` 0.0091 |
| `control-outage` | `8c68472` | 12102 | 0.4 | invalid (16.1 ms) | |
| `control-outage` | `5779084` | 12201 | 1 | invalid (227.3 ms) | `smooth_session_share` 0.818, `main_freeze_share` 0.0054 |
| `control-outage` | `5779084` | 12202 | 1 | invalid (221.2 ms) | `smooth_session_share` 0.8803, `main_freeze_share` 0.0043 |
| `control-outage` | `5779084` | 12203 | 1 | invalid (103.4 ms) | `smooth_session_share` 0.9562, `main_freeze_share` 0.0026 |
| `control-outage`, pinned | `8c68472` | 12101, 12103, 12104 | 0.6 | pass | |
| `control-outage`, pinned | `8c68472` | 12102 | 0.6 | invalid (21.8 ms) | |
| `control-outage`, pinned | `5779084` | 12201, 12202, 12203 | 0.6 | pass | |
| `cpu-overload` | `8c68472` | 12101 | 0.4 | pass | |
| `cpu-overload` | `bef4475` | 12102 | 0.4 | pass | |
| `cpu-overload` | `5779084` | 12201 | 0.4 | pass | |
| `distant-links` | `8c68472` | 12101 | 1 | pass | |
| `distant-links` | `5779084` | 12201, 12202, 12203 | 1 | pass | |
| `forwarder-crash` | `8c68472` | 12101 | 0.8 | invalid (19.5 ms) | |
| `forwarder-crash` | `8c68472` | 12101 | 0.6 | pass | |
| `forwarder-crash` | `8c68472` | 12101 | 0.4 | pass | |
| `full-fleet-failover` | `8c68472` | 12101 | 0.3 | fail | `admitted_session_count` 1,753 |
| `full-fleet-failover` | `bef4475` | 12102 | 0.3 | invalid (307.2 ms) | check 9 × 992, `admitted_session_count` 1,696, `main_freeze_share` 0.01, `thumbnail_freeze_share` 0.0091 |
| `full-fleet-failover` | `5779084` | 12201 | 0.3 | fail | `admitted_session_count` 1,673 |
| `hot-forwarder-multicore` | `8c68472` | 12101 | 0.25 | pass | |
| `link-steps` | `8c68472` | 12101 | 1 | pass | |
| `link-steps` | `5779084` | 12201, 12202, 12203 | 1 | pass | |
| `mobile-traces` | `8c68472` | 12101 | 1 | pass | |
| `mobile-traces` | `5779084` | 12201 | 1 | pass | |
| `mobile-traces` | `5779084` | 12202, 12203 | 1 | fail | check 9 × 4 |
| `narrow-uplink` | `8c68472` | 12101 | 1 | fail | check 9 × 1 |
| `narrow-uplink` | `8c68472` | 12102 | 1 | fail | check 9 × 6 |
| `narrow-uplink` | `bef4475` | 12102 | 1 | fail | check 9 × 9 |
| `narrow-uplink` | `5779084` | 12201, 12202 | 1 | fail | check 9 × 2 |
| `narrow-uplink` | `5779084` | 12203 | 1 | fail | check 9 × 1 |
| `node-faults` | `8c68472` | 12101 | 1 | pass | |
| `node-faults` | `8c68472` | 12102 | 1 | invalid (12.5 ms) | check 9 × 131, `unaffected_smooth_session_share` 0.7914 |
| `node-faults` | `8c68472` | 12103 | 1 | invalid (17.4 ms) | check 9 × 1,618, `unaffected_smooth_session_share` 0.7997 |
| `node-faults` | `8c68472` | 12104 | 1 | invalid (22.5 ms) | check 9 × 455, `unaffected_smooth_session_share` 0.6795 |
| `node-faults` | `8c68472` | 12101, 12103, 12104 | 0.6 | pass | |
| `node-faults` | `8c68472` | 12102 | 0.6 | invalid (115.7 ms) | check 9 × 4, `unaffected_smooth_session_share` 0.6897 |
| `node-faults` | `5779084` | 12201 | 1 | pass | |
| `node-faults` | `5779084` | 12202 | 1 | fail | `fault_freeze_p50_ms` 4,875 |
| `node-faults` | `5779084` | 12203 | 1 | fail | check 9 × 1 |
| `node-faults` | `5779084` | 12201, 12202, 12203 | 0.6 | pass | |
| `node-faults`, pinned | `8c68472` | 12103 | 0.6 | pass | |
| `open-classroom` | `8c68472` | 12101 | 1 | pass | |
| `overflow` | `8c68472` | 12101 | 1 | pass | |
| `overflow` | `5779084` | 12201, 12203 | 1 | pass | |
| `overflow` | `5779084` | 12202 | 1 | invalid (17.9 ms) | |
| `overflow-400` | `8c68472` | 12101 | 1 | invalid (73.7 ms) | |
| `overflow-400` | `8c68472` | 12102 | 1 | invalid (196.6 ms) | |
| `overflow-400` | `8c68472` | 12101 | 0.7 | invalid (51.7 ms) | |
| `overflow-400` | `8c68472` | 12101 | 0.4 | pass | |
| `overflow-exhausted` | `8c68472` | 12101 | 1 | pass | |
| `overflow-exhausted` | `bef4475` | 12102 | 1 | pass | |
| `overflow-exhausted` | `5779084` | 12201, 12202, 12203 | 1 | pass | |
| `overlapping-faults` | `8c68472` | 12101 | 1 | pass | |
| `overload` | `8c68472` | 12101 | 1 | pass | |
| `overload` | `5779084` | 12201, 12202, 12203 | 1 | pass | |
| `period-change` | `8c68472` | 12101 | 1 | pass | |
| `period-change` | `5779084` | 12201, 12202, 12203 | 1 | pass | |
| `power-loss` | `8c68472` | 12101 | 1 | fail | `refused_session_share` 0.0029 |
| `power-loss` | `8c68472` | 12102 | 1 | pass | |
| `provider-ramp` | `8c68472` | 12101 | 1 | pass | |
| `provider-ramp` | `5779084` | 12201 | 1 | pass | |
| `provider-ramp` | `5779084` | 12202 | 1 | fail | check 10 × 160, `downswitch_share_within_2s` 0.9065 |
| `provider-ramp` | `5779084` | 12203 | 1 | fail | check 10 × 209, `downswitch_share_within_2s` 0.8767 |
| `random-links` | `8c68472` | 12101 | 1 | pass | |
| `relay-faults` | `8c68472` | 12101 | 1 | pass | |
| `small-meeting-burst` | `8c68472` | 12101 | 1 | pass | |
| `small-meeting-burst` | `bef4475` | 12102 | 1 | pass | |
| `small-meeting-burst` | `5779084` | 12201, 12202, 12203 | 1 | pass | |
| `smoke` | `8c68472` | 12101 | 1 | pass | |
| `unstable-links` | `8c68472` | 12101 | 1 | fail | check 9 × 6, check 10 × 3 |
| `unstable-links` | `5779084` | 12201 | 1 | fail | check 9 × 7, check 10 × 2 |
| `unstable-links` | `5779084` | 12202 | 1 | fail | check 9 × 6 |
| `unstable-links` | `5779084` | 12203 | 1 | fail | check 9 × 3, check 10 × 2 |

### What the failures show

The histories were read for a few sessions per scenario, not for every violation.

| Failure | What the histories show |
|---|---|
| `provider-ramp` 12202, 12203 | During the slow decline, the estimate stays at its maximum until the provider's 200 ms queue overflows. Downshifts take up to 4.1 s |
| `narrow-uplink` | Viewers with 620 to 690 kbps stay on layer 1 (555 kbps), and freeze for 200 to 666 ms when two large keyframes come within a second. In 12102 on `bef4475`, the publisher itself sent only 26 of 30 pictures per second after a keyframe |
| `unstable-links` | Those that were read coincide with address changes or signaling reconnections. The worst, 6.6 s in 12201, had two address changes and a killed gateway; its new subscriptions waited for signaling |
| `busy-households` | Downshifts of 2.0 to 3.9 s on links that share a download. The estimate first falls too far, and thumbnails of the reference are suspended |
| `mobile-traces` 12202, 12203 | At 105.6 s of one trace, the estimate falls from over 15,000 to under 320 kbps for about 0.1 s. Tiles stop for 200 to 300 ms |
| `camera-surge` 12101 | Thumbnails freeze for up to about 1 s at the end of the surge, from 48 to 50 s, when the rate has risen ninefold. Five other seeds had no violation |
| `node-faults` 12202 | Fault freezes are bimodal: about 0.5 s in most faults, and 5 s when a zone dies. In this seed over half of the affected viewers were in the second group. After the kill, a new leader took 0.7 s, fenced the zone at 3.7 s, and the leases expired at 4.8 s |
| `node-faults` 12203 | One thumbnail froze for 233 ms while the viewer's tiles changed |
| `power-loss` 12101 | One session arrived during the outage of the control nodes and left as planned 5 s later, before its admission. It counts as refused |
| `assembly`, 1,500 members | Not diagnosed |

`control-outage` has no valid run at full size on 8 cores. Without pinning it was also invalid at smaller scales. In the three runs of 12102, the generator's delay peaked when 18 processes restarted at once. No run evicted a session. The first freezes of the invalid `node-faults` runs follow the restart of a zone at 175 s.

## Runs on 32 idle vCPUs

AMD EPYC without AVX-512, with the scenarios' pinning, one run per row. They are single runs on consecutive commits, not comparisons. Per-core figures before `d1b2ac8` also count late admissions. `forwarder-cpu.md` has six earlier ones.

| Commit | Scenario, scale, seed | Result |
|---|---|---|
| `b27ed6b` | school-hour 3.6, 401 | Fails: one downshift of 2,267 ms. Fault freeze p99 608 ms |
| `c081e2a` | school-hour 5.2, 402 | Fails: 2 of 5,593 refused. 584 per core, no violation |
| `b27ed6b` | school-hour 6.5, 403 | 2,144 base-layer freezes, the first at 71.5 s. Cause unknown |
| `c081e2a` | school-hour 9, 404 | 215 freezes, 214 refused re-homings |
| `b27ed6b` | camera-surge, 405; full-fleet-failover, 407 | Both pass |
| `c081e2a` | cpu-overload, 406 | Fails: one freeze of 233 ms |
| `c081e2a` | hot-forwarder-multicore, 408 | Fails: migration freeze p99 333 ms |
| `8a39fb3` | school-hour 6.5, 503; 5.6, 505 | 9 freezes; 1 suspension of 6.3 s, 1.9% refused, 631 per core |
| `8c68472` | school-hour 7.5, 504 | 33 freezes |
| `8c68472` | forwarder-crash-20k 0.7, 506 | All smooth, fault freeze p99 1,147 ms. Only the viewer count fails |
| `8a39fb3`, `8c68472` | herding, 507; hot-forwarder, 508 | Both pass |
| `d1b2ac8` | school-hour 4.8, 601 | Fails: 153 freezes, 13% refused, 444 per core. The vCPUs waited 271 s for the host |
| `d1b2ac8` | school-hour 4.8, 602; 603 | Fail on 1.7% and 0.07% refused. No violation; 525 and 557 per core |
| `d1b2ac8` | school-hour 3.6, 604 | Passes: 407 per core, fault freeze p99 838 ms |
| `d1b2ac8` | school-hour 6.5, 605 | No safety violation, 4 late downshifts, 22% refused, 609 per core |
| `d1b2ac8` | school-hour 9, 606 | 444 freezes, 635 refused re-homings, fault freeze p99 18 s, 528 per core |
| `d1b2ac8` | control-outage, 607 and 608; cpu-overload, 609 | All pass |
| `d1b2ac8` | forwarder-crash-20k, 610 | Fails: 23% refused, 19,968 freezes and suspensions, 1% smooth |

A school hour at scale 7.5 on 24 cores of a busy VM was invalid, with the generator 4 s late. It also had evictions and unanswered joins, which were not examined.

## After the work on relays, reserves and the downshift bound

Commit `dd3c654`, one run per seed, with the scenarios' pinning. "Contended" is a 32-vCPU VM whose host withheld 3 to 20% of the CPU time. Earlier runs of this work are in `fleet-reserve.md`, `failover-cost.md`, `zone-loss.md`, `control-outage.md`, `denied-cpu.md`, `address-changes.md`, `downshift-bound.md`, `provider-capacity.md` and `browser-acceptance.md`.

| Scenario, scale | Machine | Seed | Result |
|---|---|---|---|
| school-hour 3.6 | Contended | 9001 | Invalid, beside other work: 145 freezes, 15% refused |
| | | 9011 | Invalid: 268 freezes, 5.8% refused |
| | | 9021 | Fails: 0.7% refused, 95% smooth. A repeat of this seed, with 0.6% withheld, passed with 408 per core and a fault freeze p99 of 594 ms |
| | | 9031, 9041 | Pass: 437 and 435 per core, p99 1,073 and 869 ms |
| | | 9051 | Fails: 4 refused; p99 945 ms |
| school-hour 4.8 | Idle | 9201 to 9203 | All fail on 5.1, 1.4 and 1.2% refused. No violation; 562, 570, 549 per core; p99 1,092, 860, 1,066 ms |
| The same with `cbde377`, alternating | Idle | 9201 to 9203 | One fails on the speaker switch, two pass: 576, 572, 553 per core; p99 1,270, 1,262, 1,133 ms |
| camera-surge | Contended; idle | 9003; 9013, 9023 | All pass |
| full-fleet-failover | Contended; idle | 9005; 9015, 9025 | The first fails: 46 freezes, 3,024 admitted. The others pass |
| cpu-overload | Contended; idle | 9006; 9016, 9026 | The first fails: 526 viewers per forwarder core. The others pass |
| forwarder-crash-20k 0.7 | Contended | 9004, 9014 | No violation, p99 1,022 and 906 ms. Only the viewer count fails |
| | | 9024, 9034 | Invalid: 6.3 and 5.0% refused, 30 and 0 freezes, p99 1,355 and 1,213 ms |
| first-frame-crash-20k | Contended | 9002, 9012 | Invalid (130 and 33 ms). p99 1,088 and 865 ms; 0.47 and 0.58 ms of CPU per member |
| control-outage; provider-collapse 0.3 | Contended | 9007; 9008 | Both pass |
| provider-ramp, distant-links, link-steps, mobile-traces | 8 vCPUs | 9101 to 9103 | All pass |
| busy-households | 8 vCPUs | 9101 to 9103 | 9103 fails on one late downshift |
| narrow-uplink | 8 vCPUs | 9101 to 9103 | 9101 fails: 23 freezes, 92.6% smooth |
| unstable-links | 8 vCPUs | 9101 to 9103 | All fail: two late downshifts, a freeze of 2.1 s, one late downshift |

At `3e55cee`, camera-surge 8101, full-fleet-failover 8102 and cpu-overload 8103 ran beside the test suite. All were invalid, with 5,045, 126 and 6,081 violations. One of them was a checker fault in check 2, since fixed; the others were not examined.

At `296335d`, on the contended VM, the school hour with 8 browsers passed on seeds 9301 and 9302. The browsers' median fault freeze was 617 and 567 ms, against 573 and 497 for the synthetic clients. The audio offset was 47 and 48 ms at p95, and 107 and 96 ms at most. In the test suite, Firefox once concealed 6.9% of the samples on a downlink with bursts, against a limit of 5%. Four further runs had 1.5 to 2.4%, and the cause is unknown. Firefox also still needs 27 s for 720p after an uplink limit.

## State of the open issues

| Issue | Holds | Missing |
|---|---|---|
| 12, overload | Scales 6.5 and 9 without a safety violation in the last five runs. The excessive publisher. `overload` and `placement` have 2,214 lines against 2,439, but 2,641 with `budget`. The splits. Most scenarios on three seeds | 5 of 500 random overloads fail. `hot-forwarder` failed one of two seeds (500 ms). `full-fleet-failover` and `cpu-overload` pass two seeds on an idle machine and fail a third on a contended one. The denial rule causes freezes on a stalling host (`load-shedding.md`). The largest passing scale was not searched. The README still lists lost base layers |
| 15, links | Timeouts, the repair comparison, 104 constants, four exact impossible cases. Five of the eight scenarios, one of them on a single seed | 16 of 99,837 downshifts are late, and 9 with a kill. `unstable-links`, `busy-households` and `narrow-uplink` fail on some or all seeds. Only three groups of rules had a removal test |
| 16, failover | Browsers, both outage designs, `node-faults` and `control-outage` on three seeds (one further seed failed), 10,000 seeds, 14,000 viewers, the independent check | The school hour's p99 exceeds 0.9 s in half of the runs. No valid run of 20,000 in `first_frame` mode. Re-homing costs 0.16 to 0.23 of a handshake, from invalid baseline runs. Nothing is prepared during the lease wait, and each member has its own `Admit`. Mass offers collapsed the gateways in an invalid run, and one session was evicted with `invalid_request` (`failover-cost.md`) |
| 17, capacity | Joined audio frames | Not started, because promises 4 and 5 still have known faults. At scale 4.8 the budget refuses 1 to 5% where `cbde377` refused nobody |
| 8, full scale | A soak of 36 minutes, the promise check | The full-scale run, the scale curve, the slowest requests, the newcomer's read |

## After the first fixes of the known bugs

Real processes on 26 of 32 vCPUs, at 731696d, one run each.

| Scenario | Seed | Result |
|---|---|---|
| `school-hour`, scale 3.6 | 27010811 | Passes |
| `node-faults`, `control-outage` | 27010812, 27010813 | Pass |
| `overflow`, `overflow-exhausted`, `herding`, `small-meeting-burst` | 27010814 to 27010817 | Pass |
| `hot-forwarder-multicore`, without its pinning, which needs 32 | 27010818 | Fails: 14% refused, 331 sessions with low enhancement, migration freeze p99 300 ms. No safety violation |
| The same on 476af7e | 27010818 | Fails: 15% refused, 6 sessions with low enhancement, 233 ms |

The difference did not recur on a quiet host. The same command in four alternating runs of each commit on another VM:

| vCPU-seconds that the host withheld | Sessions with low enhancement: 476af7e | 334e8e1 | Migration freeze p99, ms: 476af7e | 334e8e1 |
|---|---|---|---|---|
| Under 1 | 0, 0 | 0, 0 | 200, 234 | 233, 233 |
| 283 to 449 | 2,080, 3 | 471, 1 | 200, 333 | 367, 267 |

On the quiet host nobody was refused, and the enhancement ratios were 0.984 to 0.987 for both. The control plane took 0.82 to 0.84 instead of 0.70 cores, which was not examined.

At de28e9f, three runs at scale 4.8 with seed 27010801 had 554, 555 and 542 smooth viewers per core, alternating with 554, 552 and 540 on 476af7e. The third refused 4.1% and had five violations of check 9, which were not traced, while the host withheld 305 vCPU-seconds.

## After the later fixes

Real processes, one run each.

| Commit | Seeds | Result |
|---|---|---|
| d427cf3 | 27010841 to 27010853 | `school-hour` 3.6, `node-faults`, `control-outage`, `hot-forwarder`, `assembly`, `overflow`, `overflow-exhausted`, `herding`, `small-meeting-burst`, `unstable-links`, `busy-households` and `narrow-uplink` pass. `school-hour` 9 collapsed (bugs/parse-queue-sustains-overload.md) |
| cf3a1f2 | 27010901 to 27010908 | `school-hour` 3.6, `node-faults`, `control-outage`, `overflow`, `overflow-exhausted` and `small-meeting-burst` pass. `herding` was invalid on 8 cores and passes on 32. `school-hour` 9 has no violation and refuses 24% |

Simulations at 1744f93. Late downshifts were matched to bugs by their links' parameters and times, not traced.

| Run | Failed | Bugs |
|---|---|---|
| 500 of `random-overload` from 9300000 | 80 of 213 beyond the reserve, 1 of 287 within it | overload-freezes, rehoming-refused; not traced one by one. The one within it is unsubscribed-tile-counts-as-freeze |
| 100 of `random-links.yaml` from 9300000 | 5, on check 10 | layers-exceed-link 4, token-bucket-freezes 1 |
| 100 of `random-links-kills.yaml` from 9300000 | 40 on check 10, 1 on check 9 | Of 46 late downshifts, late-downshift-near-fault 41, token-bucket-freezes 3, layers-exceed-link 1, long-round-trip-late-downshift 1. The freeze is token-bucket-freezes |
| The 33 simulator commands of the first testers' media bugs | 4 | `random-overload` 7036 and 7461: overload-freezes. `random-links` 1038: token-bucket-freezes. `unstable-links` 1010: late-downshift-near-fault |

The lease simulation passes 10,000 seeds at dd3e1c6.

Real processes at 7f21010, on a VM whose host withheld up to a quarter of the CPU time. All but the last ran beside other clusters. No violation was traced.

| Scenario | Seed | Result |
|---|---|---|
| `unstable-links`, `busy-households`, `narrow-uplink` | 27010963 to 27010965 | Pass |
| `node-faults` | 27010961; 27010972 | Invalid, with 10 violations of check 9; passes |
| `control-outage` | 27010962, 27010973; 27010975 | Both invalid; passes |
| `hot-forwarder` | 27010966 | No violation. Fails: one meeting moved 3 times, against a limit of 2 |
| `assembly` | 27010971 | Invalid, with 8 violations of check 9 |
| `school-hour` 3.6, 443 vCPU-seconds withheld | 27010967 | Fails: 17% refused, 37 violations of check 9 |
| `school-hour` 3.6, 890 vCPU-seconds withheld | 27010974 | Fails: 11% refused, 30% smooth, one late downshift |

## The school hour on 476af7e and ebfca36

`galemeet bench scenarios/school-hour.yaml --scale X --seed N`, with full media, 7 forwarder cores, 2 control cores and one forwarder killed, on an otherwise idle VM without AVX-512. The target is 650 smooth viewers per server core in a passing run.

Scale 4.8 with seed 27010950, three alternating runs each. ebfca36 has the stricter checks 8 and 9.

| Code | vCPU-seconds that the host withheld | Smooth viewers per server core | Refused | Safety violations | Fault freeze p99 | Result |
|---|---|---|---|---|---|---|
| ebfca36 | 1 | **558** | 0 | 0 | 1.02 s | Passes |
| ebfca36 | 3, 90 | 528, 504 | 8.2%, 12.6% | 0, 0 | 0.98, 0.83 s | Fail on the refusals and on slow joins |
| Second version | 1, 30, 382 | 542, 532, 525 | 5.4%, 7.7%, 8.9% | 0, 0, 5 | 0.84, 0.63, 0.88 s | Fail on the refusals, on slow joins and on one late downshift each |

The other scales and seeds were measured on the second version (476af7e):

| Scale | Seed | Smooth viewers per server core | Refused | Safety violations | Fault freeze p99 | Result |
|---|---|---|---|---|---|---|
| 3.6 | 9031, 9041 | 437, 435 | 0 | 0, 0 | 1.07, 0.87 s | Pass, while the host withheld 8 and 3% of the CPU time |
| 3.6, with 12 to about 20% withheld | 9051, 9021 | 423, 392 | 0.1%, 0.7% | 0, 0 | 0.95, 0.73 s | Fail on the refusals, and the second also on lost layers |
| 4.8 | 602 | **531** | 0 | 0 | 0.63 s | Passes |
| 4.8 | 9201, 9202, 9203 | 562, 570, 549 | 5.1%, 1.4%, 1.2% | 0, 0, 0 | 1.09, 0.86, 1.07 s | Fail on the refusals |
| 5 | 7015 | 558 | 0.17% | 0 | 0.67 s | Fails on the refusals |
| 5.3 | 7004 | 578 | 7.4% | 0 | 0.58 s | Overloaded; 1 late downshift |
| 6.5 | 7012, 7014 | 605, 658 | 24%, 16% | 0, 0 | 0.70, 0.67 s | Overloaded; 2 late downshifts each |
| 6.5 | 7003 | 595 | 25% | 1 | 0.72 s | Overloaded; one freeze of 200 ms, 4 late downshifts |
| 9 | 7011, 7013 | 590, 605 | 45%, 44% | 0, 0 | 0.90, 0.70 s | Overloaded; 5 and 3 late downshifts |
| 9, while the host withheld 0.8 vCPUs | 7005 | 524 | 50% | 0 | 0.73 s | Overloaded; 6 late downshifts |

Seeds 602 and 7005 had failed on an earlier version. The largest scale that passes on any seed lies between 3.6 and 4.8, and has not been searched.

The first version, run alternately on seeds 9201 to 9203 with its more lenient benchmark, refused nobody and passed twice, with 553 to 576 smooth viewers per core and a fault freeze of 1.13 to 1.27 s. Its forwarders used 5.05 to 5.77 cores, against 5.27 to 5.67 now. The refusals are the price of the [admission budget](../docs/media.md#admission).

## 4e7e841a

Real processes on an idle 32-vCPU AMD EPYC VM, one run each. Its vCPUs waited 20 to 66 s for the host in each run but those of `silent-zone`.

| Scenario and seed | Result |
|---|---|
| `school-hour --scale 5.8`, 9300001 | Passes: 671 smooth viewers per core, first frame 1,294 ms and fault freeze 597 ms at p99, 5.9 forwarder cores |
| `school-hour --scale 8 --network-path veth`, 9300004 | **Fails** only on the first frame, 3,189 ms at p99, whose cause was not examined. 921 per core, no violation or refusal, 5.1 forwarder cores. The freezes of earlier veth runs did not recur with `SCHED_FIFO` |
| `shard-faults`, 9300002 | Passes |
| `slow-disks`, 9300003 | Passes |
| `silent-zone`, 4301 to 4303 | Pass; the longest freezes are 2,345, 2,294 and 2,337 ms |
| `breakout-rooms`, 7201 | Passes: 11,903 sessions, all smooth, first audio within 243 ms |
| `closure-day-twentieth`, 9300005 | **Fails**: 41 late rosters (up to 7.0 s), 8 joins without an answer in 5 s, 0.26% refused, join acknowledgement 3.7 s at p99. It used 26 of 32 cores on average |
| `BenchmarkDurableJoins` with 2 gateways, 28 forwarders, 3 shards and 20,000 changes/s for 12 s | 9,973 joins/s, 21 ms at p50 and **143 ms** at p99 (target 100), none refused |
