# The overflow trigger allows for Poisson noise

## Problem

In `overflow.yaml` the home zone fills about 55 s after the first class, and a zone boots in 30 s. The decision falls when about 12 classes exist. At `--scale 0.3`, 15 classes arrive in all, and no zone should start. Counts that small are noisy, so every trigger trades late starts against needless ones.

## Options

Simulation with the real leader, 100 seeds per cell. A late start is a run with any refusal.

| Projection | Late starts at scale 1 | Needless starts at scale 0.3 |
|---|---|---|
| Rate over 20 s, against usable capacity | 22% | 4% |
| The same, against 90% of it | 11% | 35% |
| The same, against 80% | 7% | 77% |
| Rate over 30 s, against 70% | 8% | 96% |
| Highest rate over 15 to 60 s | 15% | 20% |
| The same minus 1 standard deviation, times 1.5 | 14% | 12% |
| Minus 1.5 deviations, times 2 | 13% | 11% |
| Windows from 10 s, minus 2 deviations, times 2 | 21% | 3% |

A lower threshold, the obvious remedy, is the worst one: level says little here and rate says almost everything. No estimator did much better than 13% and 11%.

The gain came from outside the trigger. New meetings were refused for the growth of running classes even when the zone that would take that growth was seconds away. Within 8 s of the expected boot, only present load then refused a meeting.

## First choice

The highest rate over 15 to 60 s, minus 1.2 deviations, times 1.6, with that admission rule. On 200 other seeds: 4% late starts and 12% needless ones. Schedules remove the guess for meetings that are announced.

The trigger is per home zone, not for the whole fleet. It can start a zone while other home zones have room, which keeps that room for a zone failure. The simulated school day starts and stops a zone 10 times.

## Why real processes failed more often

Two of six real runs refused 5% of their sessions. For those seeds, 7301 and 7302, the simulation refused 0% and 1.6%. The wrong guess was a later trigger: for 7301 it fell at 34.0 s in simulation and 34.3 s on real processes.

The history showed sessions that were refused once, 1 to 2 s before the zone ran, and told to retry after 14 s. The bench's probe meetings are pinned to the booting zone, and the leader had counted their refusals as a 30 s overload, which lengthens the retry interval. The simulator has no probes. Refusals for a pinned zone no longer count.

## Overcommit during the boot

While a zone boots, the leader now guarantees meetings load beyond the forwarders' admission limits. The forwarders shed the top layer if the egress saturates, and the excess moves when the zone runs. This replaced the 8 s rule. Simulation, 1,000 seeds per cell, or 2,000 in the last three rows:

| Deviations, acceleration, shortest window | Overcommit | Runs with a refusal | Needless starts | Runs that shed |
|---|---|---|---|---|
| 1.2, 1.6, 15 s | none | 5.8% | 12% | 0% |
| 1.2, 1.6, 15 s | 1.35 | 0.5% | 12% | 9% |
| 2, 2.3, 25 s | 1.35 | 1.4% | 1.8% | 23% |
| 2, 1.6, 15 s | 1.35 | 4.6% | 0.4% | 32% |
| 2.5, 2.6, 15 s | 1.6 | 0% | 0.25% | 27% |
| **2, 1.6, 15 s** | **1.6** | 0% | 0.35% | 31% |
| The same on other seeds (3001 to 5000) | 1.6 | **0%** | **0.05%** | 32% |

An acceleration of 2.6 is slightly better here. It was rejected because the discount vanishes in a large zone, which would then start overflow zones far too early. The fullest forwarder is committed to 111% of its limit at p90 and 126% at p99.

Real processes, on 8 or 9 cores of a 32-vCPU AMD EPYC VM with AVX-512, shared with other work. Both seeds were chosen for their late trigger:

| Seed | Start requested | Highest commitment | Refused | Smooth | Overloaded forwarders |
|---|---|---|---|---|---|
| 451 | 37.0 s | 122% | 0 | 99.84% | 0 |
| 7301 | 49.0 s | 138% | 0 | 99.92% | 0 |

In the first run, three more classes moved 4 s after the relief, because their forwarders were still recovering their layers. Saturated egress now starts no further relief for 15 s after a boot.

The guarantee is a load per meeting, not a flag or a higher limit per forwarder. It is used up by the members for which it was given, so nothing has to revoke it. A CPU-bound forwarder is never overcommitted: shedding half of its bits lowered its utilization only from 97% to 93%.

## No overcommit, and an earlier start

The overcommit assumed that the zone would come and suffice. In `overflow-exhausted.yaml` it does not, and 19 to 26% of the admitted were smooth. Guarantees were removed (they are in `cbde377`), and with them the rule that `--scale 0.3` starts no zone. The deviations are now added. Simulation, 500 seeds, or 200 in the last row:

| Deviations added | Runs with a refused session | Mean start | Needless starts at scale 0.1, 0.3 |
|---|---|---|---|
| 0 | 4.2% | 11.6 s | 0%, 93% |
| 0.5 | 2.4% | 9.9 s | 1%, 100% |
| 1 | 1.4% | 8.8 s | 5%, 100% |
| **2** | 0% | 6.6 s | 44%, 100% |

At scale 0.3 the zone ends half full, but its first 20 s cannot be told from a slow start at scale 1. The simulated school day still starts a zone 10 times.

## Starting 400 forwarders on one machine

Starting the binary costs about 45 ms of CPU, so 400 starts occupied 8 cores for seconds and made `overflow-400.yaml` invalid. Starting them a few at a time would have made the first one ready sooner than a real boot does. They still start together, but at idle priority. On 10 cores, seed 101 then had a generator delay of 2.8 ms at p99 and rendered a picture 3.3 s after the request, of which 1 s is the boot. With normal priority restored at each forwarder's first lease, seed 102 had 2.8 ms and 2.0 s.
