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
