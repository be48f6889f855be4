# denial-rule-freezes-base-layers

**Found by** a model that read this journal.

**How it showed.** With `--stall 50ms`, forwarders at half load reported starvation, lost all their meetings, and overloaded the others.

**Cause.** Two rules took one stall for a lasting shortage of CPU time. The denial rule did if the stall began while the loop was late. The budget did because it compared a utilization that jumps to 1 with the mean CPU time of the last second.

**Fix.** A window is no denial if one gap between two system calls explains it, unless another shortage ended in the 100 ms before. Without such a measurement, the budget waits for 1 s of shortage.

A `school-hour.yaml` shortened to 55 s without its kill, `--scale 0.45 --cpu-factor 8 --stall 50ms`, seeds 1 to 8:

| Variant | Freezes | Moved meetings | Lowest smooth share |
|---|---|---|---|
| Before | 45 | 74 | 0.85 |
| No denial rule | 17 | 85 | 0.92 |
| The fix, with gaps between rounds | 30 | 0 | 0.92 |

The counts of freezes depend on a few long stalls, and do not differ significantly. Of the 30, 26 began at stalls of 247 to 393 ms, which leave almost nothing of a picture's deadline. **That part is open**, as `long-stall-freezes`. The other 4 are in seed 1, which has as many without the rule.

**Failed attempt.** Gaps between whole rounds took a throttled loop's long rounds for stalls. Two simulated moves then froze for 67 ms longer.

**Cost.** A CPU quota that pauses a process once per period is detected up to one period later. The migration freeze p99 of `hot-forwarder-multicore.yaml --packets --scale 0.1 --cpu-factor 10`, seeds 1 to 6, went from 167–233 ms to 200–267 ms. Not measured on real processes.

**Test.** `TestStallOfLateLoopIsNoDenial`, `TestPossibleStallIsStarvationOnlyIfItLasts`, `TestPausesOfCPUQuotaAreDenial`. The open part: `TestKnownBugsOfOverloadAndFailover/narrow-links-on-stalling-host`.
