# The link emulator against Linux

## Problem

The emulator decides between media controllers ([the benchmark](population-benchmark.md)), but its tests compared it only with its own formulas. A model that had not written it compared it with the kernel.

## Method

`BenchmarkCompareWithKernel` in `internal/loadtest/link` sends the same UDP probes of 1,000 bytes through `Link`, and through `tbf` with its `bfifo` on a router between two network namespaces. Downloads are the kernel's CUBIC or Reno. A relay between TUN devices adds 20 ms each way and the random loss, because the kernel had no netem. A case lasts 30 s; a reduction lasts from second 10 to 20. Delays are one-way, with those 20 ms.

Real processes on 4 vCPUs of a busy 32-vCPU VM, Linux 7.3, with about 35% steal time. In stalls, a `tbf` with a bucket of 3,000 bytes lost 15% of 8 Mbps and 35% of 30 Mbps, so the kernel's maxima are too high. The downloads at a constant rate were therefore repeated three times with `-comparison-bucket 100000` on both sides. The reductions ran once, with the small bucket.

**Not checked:** aggregation, which no queueing discipline models. `codel.go` differs from RFC 8289 as its comment says: it tests the backlog at the enqueue time.

## Reductions

| Link and traffic | Figure | Emulator | Kernel |
|---|---|---|---|
| 4 to 1 Mbps, 100 kB, probes of 2 Mbps | Seconds 9 to 12: mean delay, loss | 360 ms, 19.1% | 364 ms, 19.2% |
| | Seconds 12 to 20 | 788 ms, 50.4% | 800 ms, 50.4% |
| | Recovery: highest delay | 218 ms | 252 ms |
| The same with `queue_ms: 200` | Seconds 12 to 20 | 215 ms, 50.4% | 221 ms, 50.5% |
| The same with 10 kB and a bucket of 60 kB | Seconds 12 to 20 | 96 ms, 50.4% | 101 ms, 50.3% |
| 8 to 2 Mbps, 200 kB, CUBIC | Seconds 12 to 20: mean delay, TCP rate | 725 ms, 1.51 Mbps | 708 ms, 1.61 Mbps |
| **4 to 1 Mbps, a full `queue_ms: 200`** | Seconds 9 to 12: highest delay, loss | 366 ms, 64% | 802 ms, 65% |
| **30 to 0.8 Mbps, `queue_ms: 50`, CUBIC** | Seconds 9 to 12: highest delay, loss | 79 ms, 28% | 800 ms, 48% |
| | Seconds 12 to 20: mean delay, loss | 67 ms, 8% | 63 ms, 17% |

## Beside a download

8 Mbps, and probes of 500 kbps. The range of three runs' mean delays in seconds 12 to 20:

| Queue | Flows | Random loss | Emulator, ms | Kernel, ms |
|---|---|---|---|---|
| 50 ms | CUBIC | None | 57 to 59 | 53 to 55 |
| 200 ms | 3 CUBIC | None | 198 to 203 | 180 to 198 |
| 200 ms | Reno | None | 150 to 151 | 142 to 183 |
| 600 ms | CUBIC | None | 536 to 541 | 498 to 525 |
| **600 ms** | CUBIC | 0.05% | 536 to 541 | 67 to 217 |
| **600 ms** | CUBIC | 0.5% | 400 to 540 | 21 to 22 |

TCP had 7.3 to 7.7 Mbps, except the kernel's 4.1 to 5.1 Mbps in the last row. In the first 2 s of the first three rows, the emulator lost 5 to 15% of the probes, and the kernel 0 to 6%.

## CoDel

That kernel lacked CoDel, so the three `codel` cases ran once in Debian's user-mode Linux 6.1. Its timers are coarse: an idle path had a mean of 24 to 30 ms instead of 20. Mean delay and loss in seconds 12 to 20:

| Traffic | Emulator | Kernel |
|---|---|---|
| 1,200 kbps into 1,000 | 62 ms, 15.8% | 70 ms, 16.8% |
| The same during the fall, seconds 9 to 12 | 56 ms, 12.8% | 201 ms, 18.3% |
| 4 Mbps, one CUBIC flow | 26 ms, 1.2% | 39 ms, 0.4% |
| Three flows | 34 ms, 7.7% | 54 ms, 1.2% |

A steady excess agrees. Beside TCP the emulator drops three to six times as many probes. Whether the differences come from the emulator or from the guest's timers is not established.

## Conclusions

- Queues of a fixed size, token buckets and the steady state of TCP without random loss agree.
- **Flows that ignore random loss are the largest error.** At 0.5%, real CUBIC builds no queue. The deep queues of `home-population.yaml` have a loss of 0.02 to 2%, so it overstates the time beside a full deep queue, where 117 of its baseline's 164 late downshifts are.
- **A `queue_ms` queue that drops its excess is not what Linux does.** `tc` keeps the backlog, and refuses new packets until it has drained. The choice fits the key's definition, and `queue_bytes` and `base_rate_queue_ms` keep their backlog as the kernel does. But it is the easier case: the 107 slow downshifts that `TestSlowDownshiftsBesideDownloadAreRare` counted with the backlog, for a limit of 74, were no fault of the emulator. A `queue_ms` scenario is no evidence that layers fit in time after a full queue loses its rate.
