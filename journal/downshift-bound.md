# A bound for downshifts

The goal was no downshift over 2 s in 100,000 over random links. It is not met. [Bandwidth](../docs/bandwidth.md#downshifts) has the design and the time budget.

Figures are from the simulator, on 8-vCPU AMD EPYC VMs, unless stated. Late downshifts are too rare in `random-links.yaml` to compare rules, so two variants of it were used. The narrow variant steps to 230 to 1,400 kbps, with queues of 600 to 1,000 ms and more wireless and distant links. In the download variant, 90% of the viewers have a download and all of them step, without provider groups. Seeds up to 200 were used for design.

## Causes

At 0a50c9e, 28 of 18,912 downshifts were late in 36 seeds of `random-links.yaml`: 10 on deep queues, 8 on wireless links, 5 on distant links, 4 behind token buckets and 1 on a shallow queue.

| Cause | Change |
|---|---|
| The reported queueing delay was a round trip and a queue old, so the pacer and the keyframe request waited for a queue that had already drained | The queue is projected to the present |
| Repairs of the old layers, and audio repairs, went before the keyframe | They are dropped while the queue is long |
| In a standing queue only the gaps were sampled, which selected the jitter's outliers | The sample is the whole busy period |
| The own queue passed for a download, which halved the estimate. RTCP and repeated audio looked like other traffic | They are counted, and a collapse revokes the finding |
| A stalled receiver, a dip of an LTE trace, a Wi-Fi burst or a starting download set a ceiling | A token bucket is refuted by the volume delivered since. Loss on a narrow link is first treated as a download |
| A download was recognized after the downshift, and caused a second one | Enhancement layers are held to half of the capacity while the queue's cause is open |
| The estimate of a link just above one tile was 12% low, and suspended that tile | The only tile needs no margin |
| The skip to the keyframe was itself a freeze | A tile under 300 ms behind skips at most 150 ms |

## Options

| Option | Result | Kept |
|---|---|---|
| Keyframe request 150 ms earlier | 6 against 8 late, with the same tail | No |
| Pausing the old layer only when it is 270 or 330 ms behind | 15% more downshifts in the tail | No |
| Pacing at 80% of the capacity beside a download | 23 against 6 late of 5,036 | No |
| Shedding at any lossy queue | 8 late on the narrow variant; 98.4% against 99.4% smooth beside downloads | No |
| Probes under a shared ceiling | RFC 8867's competing flows frozen for 20% against 14.5% of the time | No |
| Leaving out the gaps that follow a loss | 2 against 6 late of 10,700 | Yes |
| A download before a ceiling | 12 against 21 late of 10,061 | Yes |
| Draining the own queue in 150 instead of 300 ms | 9 against 12 late of 10,061 | Yes |
| Without the rule that a download lifts a ceiling | 15 against 12 late, and slower upshifts | The rule stays |
| The only tile without margin, and a fall that revokes a download | 16 late of 45,975, against 28 of 57,362, on the narrow variant | Yes |
| Not counting one loss during a downshift as a download's | 31 against 10 late of 10,061 beside downloads; 12 against 16 on the narrow variant | The rule stays |

## Rules without which 100 seeds were run

The narrow variant, seeds 101 to 200, about 57,360 downshifts each. The other rules were not tested one by one. The package has 104 constants, against 118 at cbde377.

| Removed | Late | Smooth | Unexplained freezes | Decision |
|---|---|---|---|---|
| Nothing | 28 | 98.0% | 3 | |
| The gradual fall within the noise | 30 | 97.8% | 7 | It stays, on weak evidence. Beside downloads, 23 against 31 of 20,058 are late without it |
| The state late after 400 ms of backlog | 36 | 98.0% | 3 | It stays |
| The base layers' margin in a queue, the measurement of every packet and the shorter probe interval, together | 42 | 97.2% | 23 | They stay |

Seeds 1 to 48, on which the rules were designed, had 4 late of 27,795 shortly before. That figure was fitted to them.

## Unused seeds

At 29396e0, seeds from 1001. [Bandwidth](../docs/bandwidth.md#figures) has the figures.

| Scenario | Runs | Failed | Why |
|---|---|---|---|
| `random-links.yaml` | 192 | 15 | 16 late: 7 on wireless links, 3 on distant ones, and 2 each on deep queues, shallow queues and token buckets |
| `random-links-kills.yaml` | 214 | 34 | 9 downshifts that a kill interrupted took up to 3.6 s beyond their fault freeze. The others had no fault freeze |
| `busy-households.yaml` | 16 | 1 | Seed 1014: 2.00 s on weak Wi-Fi |
| `unstable-links.yaml` | 16 | 4 | Seeds 1003, 1010 and 1014 at an address change, and 1013 beside a download: 2.2 to 2.8 s |
| `narrow-uplink.yaml` | 8 | 2 | Seed 1003: 2.15 s. Seed 1007: too few smooth sessions. At 0a50c9e, 6 of these seeds fail |
| `school-hour.yaml --scale 0.6` | 16 | 0 | |
| `link-steps.yaml`, `distant-links.yaml`, LTE traces | 6, 6, 8 | 0 | |

## Real processes

| Scenario and seed | Machine | Result |
|---|---|---|
| `school-hour.yaml --scale 0.5`, 4214, 4215, 4314, 4315 | Alone on 8 vCPUs, at 29396e0 | All pass |
| `busy-households.yaml`, 4214, 4215 | The same | Both pass |
| `link-steps.yaml`, 4101 | 8 cores of a shared VM, shortly before 29396e0 | Passes |
| `busy-households.yaml`, 4101 | The same | Fails: 1 of 388 downshifts took 2.07 s |
| `school-hour.yaml --scale 0.5`, 4101 | The same | Invalid: the generator's delay was 20 ms at p99. No late downshift |
| `school-hour.yaml --scale 0.5`, 4102 | The same, overloaded | Invalid: that delay was 1.8 s, and most criteria failed |

`BenchmarkFeedbackInterval` took 0.78 to 1.25 µs, and 0.98 to 1.17 µs at 0a50c9e, in four alternating runs on the shared VM. The forwarder's CPU per viewer was not compared on a quiet machine.

## Open: links at the rate of a layer

On a constant link of about 1,300 kbps, layer 2 can stand 200 to 300 ms behind. The downshift then pauses the tile until the keyframe, which is a freeze and fails check 9 in a few seeds of the random overload test. Two changes were run on constant links of 1,250 to 1,600 kbps, with 192 viewers of one tile and seeds 101 to 196.

| Change | Runs that fail check 9 | Unexplained freezes |
|---|---|---|
| None | 3 | 6 |
| Without a collapse, the old layer pauses at 400 instead of 270 ms | 0 | 4 |
| The same, and a backlog above 120 ms for 1 s sheds the layer | 0 | 4 |

Neither is in the product. The counts are small, and the effect on the time of downshifts was not measured. Shedding alone caused a freeze of 466 ms in seed 6337 of that test. In all three rows the layer changed 7 times a minute at p95.
