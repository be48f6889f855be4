# late-downshifts-regressed

**Fixed** on the links below, but not on `home-population.yaml`, whose comparison is at the end. On 30 paired seeds of it, the later changes together leave 42 instead of 47 late downshifts, and 9 instead of 5 violations of check 12. Found by a model that read the journal: without a download, `home-population.yaml` had 54 late downshifts against 36 with the controller of 1bae2d4.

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
