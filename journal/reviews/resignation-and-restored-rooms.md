# Resignation and restored rooms

The model tester `control` read and tested the fixes of [stalled-leader-keeps-leadership](../bugs/stalled-leader-keeps-leadership.md) and [restore-returns-live-microphone](../bugs/restore-returns-live-microphone.md), with real processes on one machine and one run per case.

| File | Verdict |
|---|---|
| `term_start_test.go` | One test is added, and no existing one changes |
| `restore.test.js` | One subtest is added, and no existing one changes |

| Fault under load | Resignations |
|---|---|
| `fsync` takes 350 ms on all members | 0 |
| All members are paused for 8 s | 0 |
| A paused follower misses an import of 50,000 schedules | 0 |
| Import of 150,000 schedules on busy cores | 0 |
| `fsync` of all three databases hangs for 20 s | 3, and requests succeed 0.1 s after the repair |

No acknowledged request was lost. Defragmentations and Raft snapshots were only read: a defragmenting member already transfers its leadership.

A restore that changes the room stopped the microphone and the screen in Chromium and Firefox. In Chromium it also stopped a screen that was published during the outage, and nobody heard a member whose page resumed 6 s after the listener's. A restore without a change of the room stopped nothing. The page's [notice was incomplete](../bugs/restore-notice-omits-microphone.md).

At 350 ms per `fsync`, [imports of schedules were refused](../bugs/slow-disk-refuses-schedule-writes.md), also without these fixes.
