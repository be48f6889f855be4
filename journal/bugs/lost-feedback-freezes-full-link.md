# lost-feedback-freezes-full-link

**Fixed.** Found by a model that ran the school hour: seed 9850009 at scale 6.5 broke check 9 on e29937d4 (1.2 s) and on 792946de (0.7 s), both times for session 2603.

**How it showed.** That viewer's layers and audio take 618 of 670 kbps. Near 69 s, its uplink loses 8 packets in a row, and the tile freezes although every picture arrives. A link's losses follow from the seed, so the simulator repeats the freeze with that meeting alone. Check 9 counts it only on a loaded forwarder, or above 2 s.

**Cause.** Video continues through 900 ms without feedback if the last report showed a queue of at most 25 ms, and otherwise through 270 ms. But on a nearly full link the pacer itself holds the queue at 25 ms, so jitter chose between the two. The traced report had 26 ms. Video waited for 200 ms, and the unreported enhancement packets were then [repeated](../loss-recovery.md) for another 200 ms. With 8% of spare capacity, that backlog takes seconds to drain.

**Fix.** A queue below 50 ms that is known to be the transport's own gets the 900 ms too.

Simulated, on 100 paired unused seeds from 9861001:

| Links | Failed runs | Main tile frozen, s per hour |
|---|---|---|
| 36 of 660 to 760 kbps, with 1% of loss in bursts of 3 | 6 → 1 | 3.47 → 0.63, with a standard error of 0.34 |
| 27 separate ones that fall to 400 to 1,500 kbps, a fifth with downloads | 75 → 75 | 55.8 → 55.8 |
| The same falls behind policers, without downloads | 12 → 12 | 10.5 → 10.5 |
| `line-falls-back.yaml`, with up to 1% of loss | 0 → 0 | 170 → 170 |
| The shared link of `short-queue` | 3 → 3 | 64.5 → 64.5 |

On real processes, seed 9850009 had the loss in each of four alternating runs. The tile froze for 1.0 s in one of two runs without a fix, and in neither with the first attempt below. No browser was tested.

**Failed attempts.** The frozen times are from 40 tuning seeds of the first row, against 4.5 s per hour.

| Attempt | Result |
|---|---|
| 900 ms at any queue up to 50 ms | 1.0 s, but it also sends into the first queue of a collapse, which made a downshift of `short-queue` late |
| No repetition of unreported packets on a full link | 11.7 s: a lost one then waits for the viewer's keyframe request |
| A keyframe instead of that repetition | 2.0 s, and 1.6 s together with the first attempt |

**Cost.** If such a link fails entirely, video enters it for 630 ms longer, as it does on any other link.

**Test.** `TestLateFeedbackDoesNotStopSendingAtThePacersOwnQueue`.
