# A checker that is cheap at full scale and can fail

## Problem

Every benchmark run must be checked: up to 3 million packets/s and 180,000 sessions, on cores that the generator needs. A check that lacks its records passes silently.

## What is recorded

| Option | Outcome |
|---|---|
| Every packet | Not built. At 3 million packets/s and about 10 bytes each, 100 s are 3 GB, twice over for the wire and the delivery interface |
| Verdicts from the generator | Not built. A run could not be judged again, and two of the readings did change after the first real runs |
| Runs of increasing sequence numbers, and pictures as deltas | Built. An inversion starts a new run, so none is lost |

`BenchmarkRecordPicture`: 163 ns, 8 bytes and no allocation for a picture of six packets. Blocks are tagged by meeting, so workers read only their own meetings.

Figures are from a 32-vCPU AMD EPYC VM shared with other work, one run each, with `GOMAXPROCS=4`, on synthesized flawless histories:

| Scenario | History | `galemeet check` |
|---|---|---|
| school-hour, 1,131 sessions | 79 MB | 0.6 s |
| provider-collapse, 10,946 sessions | 388 MB | 4.1 s |
| assembly, one meeting of 3,000 | 200 MB | 5.1 s, on one worker |
| join-storm at 1 picture/s, 178,985 sessions | 538 MB | 6.9 s, 1.3 GB resident |

## Linearizability without a search

A general checker such as Porcupine searches for an order, which is exponential in concurrent requests; an assembly has 100 joins per second. The store's versions already are the order. The check therefore matches every stored change with exactly one request, finds every acknowledged effect at its version, and compares the order with real time. It is stricter than a search, which would accept any order that fits.

## Attributing a freeze to load

"Any freeze on a forwarder near its limit" would flag random loss on mobile links in every overload run. "Only when the egress limit drops packets" would miss a forwarder that stays under its limit by withholding base layers. The rule needs both a loaded forwarder, judged also by its viewers' reference allocations, and access links that lost and queued nothing. It is blind for a viewer whose link loses packets every second; the other viewers of that forwarder reveal the fault.

## Can the checks fail end to end?

Unit tests inject each violation into a history, which does not cover the generator's recording. So the servers and the client were changed in a scratch copy, and smoke.yaml was run on real processes with speaker changes and a partition instead of the kill. Unchanged, it passed.

| Defect | Reported |
|---|---|
| One roster commit in eight omits its member records | Checks 1 (5 violations) and 3 (191) |
| Teachers get no deltas | Check 3 (6) |
| The forwarder ignores its lease | Check 5 (38). The first packet was captured 2 ms after the commit was seen |
| The forwarder repeats one audio packet in 2,000 | Check 6 on the wire (15), although the client discarded them |
| The client delivers one audio packet in 2,000 twice | Check 6 (18) |
| Downshifts do not wait for a keyframe | Check 7 (33) |
| No downshifts | Check 10 (4) |

Checks 2, 4, 8, 9 and 11 have only their unit tests, and reports from overloaded runs for 8 and 9.

The first real runs found two defects. A roster stayed outdated for 9 s, because a dropped acknowledgement had also carried the delta. An unanswered join was applied again 67 s later, after its meeting had been deleted together with its record of ended sessions.
