# A CPU-bound fleet is filled evenly across zones

The smoothing, early spill, overruling and guarantees below are in `cbde377`. The budget of `cpu-budget.md` replaced them.

## Problem

`school-hour.yaml` needs scale 4.4 for 500 smooth viewers per server core. After the kill, six cores then carry about 780 viewers each, so the fleet's capacity is that of its fullest forwarder. The load reports of a run at scale 4.5 showed five defects:

1. All classes are placed in the first seconds, when a core's capacity is still assumed to be 2 Gbit/s instead of the measured 1.3. The largest origin zone reached 86% of its CPU while the others had 58%.
2. A forwarder that had gone from 55% to 90% by its own load counted as having lost its CPU, and gave away 43% of its viewers.
3. It was then avoided for 30 s, and stayed at 40% while the failover filled the others to 95%.
4. One report's capacity has a standard deviation of 7%. It is lowest during handshakes, exactly when members must be admitted.
5. Nothing moved between zones.

## Changes

Simulation with the real leader and the real capacity estimator, 200 seeds. A core carries 1.21 Gbit/s, as measured before the send path became cheaper, so scale 4 fills six cores to about 92%. "Peak" is the mean over the seeds of the fullest forwarder's true utilization.

| Version | Peak, moved meetings at scale 3.6 | At scale 4 | Runs with a refusal at 4 |
|---|---|---|---|
| Before | 98%, 41 | 104%, 65 | 3 |
| Early spill, smoothed capacity, relief by cause, balance across zones, guarantees after a failover | 88%, 11 | 96%, 32 | 0 |
| Without the early spill | 90%, 19 | 96%, 45 | 0 |
| Without the smoothing | 92%, 18 | 102%, 63 | 0 |
| Second row, and the leader overrules a refusal in a dip | 88%, 10 | 96%, 23 | 0 |
| **The same, balancing across zones from 86% instead of 81%** | **88%, 7** | **96%, 18** | 0 |

Tried without a gain worth having:

| Idea | Moved at scale 4 |
|---|---|
| Smoothing over 10 s instead of 5 | 29 instead of 32, but the assumed capacity lingers twice as long |
| Balancing during the storm | 24 instead of 23 |
| Spilling from 25% of the assumed capacity instead of 35% | Unchanged |
| Overruling refusals up to the whole capacity after a failover | 17.6 instead of 18.2 |

## No cost model beyond bits

The expectation was that tutoring sessions and publishers need their own terms. In a valid run, the committed load per unit of utilization differed by 5% between the seven forwarders, and members per unit by 8%. The forwarders with the most and the least tutoring (11% and 4% of their load) carried 1,204 and 1,156 to 1,191 Mbit/s. Those with a fifth of their load in lectures carried 1,130 to 1,312, and those with none 1,156 to 1,280. With 45 meetings per core the mix averages out, and each forwarder's measured capacity absorbs the rest.

## Real processes

Pinned, with 7 to 9 harness cores, on a 32-vCPU AMD EPYC VM with AVX-512, shared with other work. One run per row.

| Version | Scale, seed | Smooth per core | Smooth | Forwarder CPU before, after the kill | Limiter |
|---|---|---|---|---|---|
| `cb4c39b`, a copy of 62 s | 4.3, 101 | 386 | 79.4% | 83%, 94% | The handshakes made three forwarders shed, and their layers never recovered |
| Layers recover while the loop is punctual; invalid | 4.4, 102 | 509 | 96.3% | 82%, 66 to 99% | A forwarder that had just been relieved after a stall got no part of the failover |
| `f51a051`: no relief after a passing stall, cheaper packets and handshakes | 4.4, 102 | 522 | 98.8% | 77%, 90% | The two control cores during the arrivals; 3 late downshifts; 9 base-layer freezes |
| `abc20f8`: stalls no longer starve tiles; 23 harness cores | 4.4, 102 | 528 | 99.92% | 73%, 86% | 1 base-layer freeze, after two speaker changes |
| The same, with further changes to media scheduling | 4.4, 103 | **500** | 99.94% | 62%, 72% | **Passes** |
| | 4.4, 104 | 490 | 99.83% | 68%, 95% | 7 base-layer freezes, while every core was 20% slower |
| `e3ae3b3` | 4.5, 105 | 514 | 98.46% | 73%, 82% | 12 base-layer freezes, 7 of them during the failover's handshakes; first frame 1,647 ms at p99 |
| | 4.5, 106 | 530 | 99.92% | 73%, 85% | 6 such freezes; first frame 1,579 ms |
| `b41b901`, and a restarted forwarder is refilled from every zone | 4.4, 105 | **494** | 99.98% | 68%, 78% | **Passes** |

In the first run, refusals in dips split over 30 meetings during the arrivals, which led to the fifth row of the table above. The third run made 3 moves before the kill instead of 33.

With seed 105 at scale 4.5, the restarted forwarder stayed at 35% for 25 s while those of other zones ran at 85 to 93%, just below the threshold of their smoothed capacity. A CPU-bound forwarder above 72% now gives meetings to any that stays 20 points emptier. In the last run that took 4 s. In simulation it costs 14 moves instead of 7 at scale 3.6, and 21 instead of 18 at scale 4.

## What is left of the imbalance

A core's speed on this machine changes by 20% for seconds at a time. In three runs, the error of predicting a forwarder's relative capacity over the next 15 s was:

| Predictor | Root mean square error |
|---|---|
| Mean over 5 s, as built | 7.5%, 4.5%, 7.5% |
| Mean over 20 s | 6.5%, 3.9%, 6.6% |
| Mean over 5 s, taken halfway to the fleet's mean | 5.5%, 3.4%, 6.9% |

The last would overload the slower machines of a mixed fleet, so it was not built.
