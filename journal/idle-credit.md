# Idle cameras and a slower CPU share one slack

## Problem

The school hour passed at scale 5.7, and refused joins from about 6.1. [The previous entry](full-cpu-admission.md#open) concluded that admission had no more to give, because a fuller fleet lost smoothness after the kill. That rested on one run.

## What binds

Real processes on a 32-vCPU AMD EPYC VM, 3360fe69 with a temporary log and temporary factors, seed 9410001, one run each. **The host withheld 100 to 333 vCPU-seconds in each**, and all broke check 9 with a bug of the padding that was fixed meanwhile (ebce6bc0). The cost factor was about 1.02.

| Scale | CPU limits | Other change | Viewers, CPU before the kill | Refused | Smooth | Enhancement ratio | Smooth per core |
|---|---|---|---|---|---|---|---|
| 6.6 | Unchanged | | 6,228, 0.85 | 13% | 86.6% | 0.934 | 681 |
| 6.6 | × 1.2 | | 6,762, 0.90 | 0.2% | **99.3%** | 0.941 | **753** |
| 6.6 | × 1.3 | Third picture from 73% instead of 88% utilization, no copies from 70% | 6,762, 0.86 | 0.1% | 99.3% | 0.945 | 754 |
| 7.2 | × 1.3 | | 7,250, 0.92 | 0.1% | 87.6% | 0.883 | 711 |
| 7.2 | × 1.3 | As the third row, and unstable links are deferred from 88% | 7,276, 0.86 while shedding | 1.1% | 64.7% | 0.824 | 516 |

In the first row, the base and the full limit were both at 100%, and the forwarders within 3% of each other. So admission failed first, smoothness would allow about 10% more, and imbalance is no factor. The remaining refusals and a first frame of 2.8 to 6 s at p99 came from the arrivals between 13 and 18 s, when the acknowledgement took 0.5 s at the median instead of 0.2.

## The base limit

It stacked three cases: one failure, every camera on, and a CPU that is 30% slower. An eighth of a school's base cost is idle.

**I first expected the nominal base cost to be too high**, because a saturated loop batches three pictures. In the simulator it is: base-only service took 0.80 to 0.83 of the prediction at 96 to 99% utilization. On real processes it is not: 1,869 viewers took 0.94 cores, with 0.95 predicted. The simulator charges nothing for a viewer's allocation and feedback. The rates are unchanged.

Now idle costs may use the 15% of the CPU that base costs leave. The reserve holds a failure with every camera on, or a failure on a CPU that is 30% slower. If all three coincide, the lost forwarder's members re-home as preemptible, and the others keep their base layers. The credit falls to zero at an idle share of 75%, so the galleries of `camera-surge.yaml` keep their limit. Re-homing keeps the credit of the latest join, so that cameras which come on afterwards refuse nobody.

| Change | Gain by itself, by arithmetic on the logged costs |
|---|---|
| Idle credit in the base limit | 14% more base cost for a school |
| The same credit for idle tiles in the full limit | 3% more full cost |
| Handshakes and proactive copies do not raise the full cost factor. Copies were up to 4% of the datagrams, and stop at 85% utilization | 4% during a storm, 0 to 4% after it |
| Capacity 98% instead of 95% of the CPU | 3% |

## Costs

- **An overloaded forwarder is fuller, and a noisy host then costs more enhancement layers.** One forwarder with twice its load, on real processes on a VM with a load average of 40, alternating, seeds 8 and 9: it used 0.90 instead of 0.83 cores for 10 and 19% more smooth viewers, but 97.2 and 99.4% of the admitted were smooth instead of 99.3 and 99.8%. No run had a violation.
- In simulated `random-overload` from seed 9400100, the same 2 of 18 seeds fail before and after. Each loses one of two forwarders during a camera surge. The later commit also has the fix of the padding.
- Four simulated school hours with a quarter of the viewers and four times their cost, one at twice the capacity, had no violation.

## Not kept

| Approach | Result |
|---|---|
| The third picture from 73% utilization | 4% less CPU in the table above, and the same smoothness. It does not lower the cost factor before the storm ends, which is when joins are refused. It would also take lectures and classes beyond their 100 ms |
| Deferring unstable links on a full loop | The last row: 2 messages fewer per viewer and second, and three instead of no late downshifts. Its host was the slowest, so the lost smoothness is not attributed |
| Commit groups one commit duration apart, up to 60 ms (a78624e5) | Acknowledgement p50 291, 280, 315 ms against 260, 292, 254 ms. The store used 0.49 instead of 0.53 cores |
| Small commit groups 60 instead of 30 ms apart | 1.70 instead of 1.83 control cores, p90 402 instead of 450 ms, in one pair at 360 joins per second. That is within the noise, and delays the commits of an unloaded store |
| `SCHED_BATCH` for gateways, or for all control processes | p50 331, 303 ms, and 273, 243 ms, against 308, 273 ms. The CPU time is the same. A lease renewal would no longer preempt other work |

The last three are real processes with members without media, at 415 joins per second unless stated, on 2 control cores of a shared VM, alternating.
