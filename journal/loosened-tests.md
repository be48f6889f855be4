# Tests that were loosened after a failing run

A model review of b5090c41 listed 20 such changes. A model that had written none of them either restored the test or confirmed that it had been wrong.

## Restored

| Change | Commits | Now |
|---|---|---|
| Browser limits excluded the machine's stalls | 30097a43 | The original limits apply. Each network test has 8 CPUs of its own |
| The emulator dropped a shrinking queue's backlog | d76d297b | [It keeps it](bugs/emulator-drops-backlog.md), and one test is an expected failure |
| Check 9 accepted a degradation in any order among members | 6e5b186e | The exception is part of the check's definition. `checkDegradationOrder` compares the members of a forwarder. It cannot see who loses a transport first, nor a member who is never degraded |
| `store-overload.yaml` judged a mean of 15 s instead of the lowest 5 s | fa000ce7 | It judges both. The lowest 5 s are compared with the surge's highest, since the peak after the throttle is another store's capacity |
| The decoded pictures of a limited publisher became relative | 8491d853 | The absolute and the relative bound both apply. The peak only proves that the setup exceeds the limit, and stays relative |
| Calm joins diluted the percentiles of `full-scale.yaml` | 3b6a1fca | The report repeats each criterion of the joins for the busiest 90 s. The file is unchanged |
| `stepTimeout` of the cluster changes was doubled | bcce63d4 | 2 minutes |
| The low cost factors of `TestLoopThatLosesCPU…` were deleted | acec96b4, 84d9ec74 | All factors keep the deadlines. The loop had become cheaper, so 1.3 needs no shedding, and only that assertion starts at 1.7 |

## Confirmed

| Change | Commits | Why the replacement is as strict |
|---|---|---|
| The workload of `store-overload.yaml` | 97b0e700, fa000ce7 | The first one saturated the forwarders and the generator, never the store. `min_surge_load_factor` now proves three times the capacity. The load per share of CPU rose from 12/0.4 to 24/0.55 |
| Concealment that a control page shares | 12a60648, 19fa1fed, 72294725 | The test is about repairing loss. The control has none, and must receive 95% of the bytes |
| `shallow-queue` also expects checks 10 and 12 | 96da2971 | The case was new, and its link is below its base layers. It is an open bug, and no passing test was weakened |
| Check 12 is tolerated in some tests | b434bed0 | The check was new, and every earlier check still decides those tests. It is an open bug, whose count `TestViolationsOnDifficultLinksAreRare` bounds |
| Utilization counts screens | bfa258a4 | Timely screens are delivered payload on that link, and the capacity was never reduced by them |
| A main tile that renders as a thumbnail | 5c56b56f | The source has no gap, so no base layer is lost, and the excuse ends 2 s after a scheduled change |
| A late generator discards joins; check 2 matches by version | ae7b671d, a9d4b86b | A discarded join counts as unanswered, in a run that is invalid from 10 ms. The omitted removal concerns an entry older than the acknowledged one |
| The median join in `slow-disks.yaml` | 3f8d3cf4 | 300 ms is the median without a fault, while the description permits slower joins. A slow leader still fails 600 ms |
| 300 instead of 120 viewers at a long round trip | b72f2a25 | The bound is the same, and a larger sample passes less often by chance |
| The recording test's generated sources | 569f36c0, cdb51007 | The offset arose in the test's own `AudioContext`, before the product. The bounds are the same |
| Priorities of the generator, and the benchmark's reserved heap | a2b1d047, 83102220, d76e9df4 | They remove delays of the measuring side, and give the servers nothing |
| The first frame counts from a change of rooms | 4d93e70e | The member had no source to render before it |
| Emulated TCP reacts to random loss | f306f0f7 | [Linux does](link-emulator-validation.md#beside-a-download). Figures before and after it are not comparable |
| Impossible downshifts | 0b566cf7 | Check 10 still reports them |
| `mixed_class.test.js` waits for the scalability mode | 30097a43 | The mode follows the viewers' demand, and has no deadline. The expected value is the same |

The verdicts rest on the diffs, or for the generator's priorities, emulated TCP and impossible downshifts on the journal and commit messages. The original runs were not repeated.

## Rates of expected failures

An expected failure ends at its first failing seed, so it bounded no rate. Each such case of the simulator now also has a `-regression-limit` test, which bounds the mean of 12 seeds. `knownbug.ExpectExcess` does the same for a single count. The limits of rare bugs are wide: up to five times their mean.
