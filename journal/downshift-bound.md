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
