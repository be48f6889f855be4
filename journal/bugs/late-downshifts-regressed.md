# late-downshifts-regressed

**Fixed.** The [last section](#copies-before-a-collapse) has the comparison on `home-population.yaml`. Found by a model that read the journal: without a download, `home-population.yaml` had 54 late downshifts against 36 with the controller of 1bae2d4.

**Tracing.** Simulations in which every weak Wi-Fi and mobile link of that scenario falls repeatedly, on paired unused seeds. Their queues have a size in bytes, so [the emulator's backlog](emulator-drops-backlog.md) has no part in them.

| Commit | To 400 to 1,800 kbps: late of 8,634, and check 12 | To 380 to 700 kbps: late of 2,673, and check 12 |
|---|---|---|
| 74a95be, the controller of 1bae2d4 | 88, 37 | 58, 20 |
| c3a84b9, the capacity bound and batching | 92, 2 | 74, 0 |
| Before and after 6215bb73, which deleted the late state | | 72, 0 and 67, 0 |
| c5952e61, 45c5b062, bfa258a4 | | 71, 0; 68, 1; 63, 0 |
| b5090c41 with the fix of [suspension-never-ends](suspension-never-ends.md) | 114, 1 | 64, 0 |
| **With the fix below, and the shared keyframes of newcomers** | **77, 1** | **57, 0** |

**Wrong guess.** The deleted late state. No commit has a step that both columns show. Before the fix, the sum was 178 against 146, while the violations of check 12 fell from 57 to 1.

In the one downshift that was traced, the link had accepted 2.4 s of packets at its new rate before the first feedback could show the fall. The forwarder stopped video at that feedback, and sent a fitting layer as soon as the queue allowed. In eight further runs, all seven late ones ended below 480 kbps.

**Failed attempts.** No contention from loss during a collapse's recovery, in either place that starts one: 53 and 52 late of 3,478, against 53.

**Fix.** It was found by accident: [a late repair after overdue feedback no longer starts copies](repair-share-at-stalling-forwarder.md). By itself, on 40 further paired seeds, it lowers the late downshifts from 50 to 37, and the main tiles' frozen time from 51.5 to 46.9 s per hour. The likely cause is that the repairs of one collapse started 30 s of copies, whose bytes filled the queue at the next. That was not traced, and copies exist in 1bae2d4 too. The sum of both columns is now 134 against 146.

**Test.** `TestStalledForwarderStartsNoProtection`. The remaining late ones: [layers-exceed-link](layers-exceed-link.md).

**`home-population.yaml`**, simulated on 60 paired seeds from 730001, with 1,837 downshifts. 74a95be was built with the present link emulator and scenario, and its own scorer.

| Controller | Late downshifts | Beside a download's queue of over 400 ms | Without a download | Check 12 | Check 9 | Main tile frozen, s per hour |
|---|---|---|---|---|---|---|
| 74a95be, that of 1bae2d4 | 72 | 44 | 25 | 43 | 3 | 6.6 |
| c04c69ae | 79 | 47 | 30 | 6 | 0 | 4.5 |

The difference in late downshifts is one standard error, so they are not fewer. Of the 30 without a download, 29 end below 700 kbps.

## Copies before a collapse

**Tracing.** Of those 79, 47 have a download's queue of over 400 ms, in which every picture is late whatever its layer. Of the 30 without a download, 28 are on mobile links with a queue of 100 to 300 kB. In four traces of such links, video stopped at the first slow feedback, but the link had already accepted 1.4 to 3.2 s of packets. Switching off one source of bytes at a time, on 100 paired seeds with 3,200 such downshifts:

| Switched off | Late |
|---|---|
| Nothing | 35 |
| Spare capacity for padding | 32 |
| Batching | 35 |
| Copies | 12 |

**Cause.** One packet that needed a second request started 30 s of copies. That also happens at 0.2% of loss, where copies prevent next to nothing, and double what the link accepts before a collapse shows.

**Fix.** A repair that is only nearly late starts copies at the second loss within 30 s. One that is late still does at once.

On 100 further paired seeds of those links, late downshifts fell from 20 to 10. Download starts, halved household links, token buckets, shared links and separate links changed by less than two standard errors in late downshifts and in checks 9 and 12.

`home-population.yaml`, on 100 paired unused seeds from 830001, with 3,225 downshifts. The last row also has the fixes of [token buckets](token-bucket-oscillates.md#chromium-measured-again) and of [keyframes behind an uplink's queue](downshift-discards-keyframe.md).

| Controller | Late downshifts | Beside a download's queue of over 400 ms | Without a download | Check 12 | Check 9 | Main tile frozen, s per hour |
|---|---|---|---|---|---|---|
| 74a95be, that of 1bae2d4 | 164 | 111 | 43 | 53 | 1 | 9.5 |
| 72a70a93 | 155 | 119 | 27 | 14 | 0 | 6.8 |
| **With the fix** | **143** | 121 | **16** | 11 | 1 | 6.8 |

That is 2.3 standard errors fewer than with 1bae2d4. Those beside a download's long queue are not fewer.

**Cost.** None measured: on Wi-Fi with 0.5 to 4% of loss, main tiles froze for 0.57 instead of 0.63 s per hour in 100 paired seeds.

**Test.** `TestNearlyLateRepairsStartProtectionOnlyAtSecondLoss`.
