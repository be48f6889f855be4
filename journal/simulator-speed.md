# The simulator's speed with roster churn

## Problem

With churn, `school-day.yaml` gave no result in 10 minutes at `--scale 0.01`. Without it, the whole day took 21 minutes.

## Causes

The first guess, that meetings no longer stop their clocks, explains little: their ticks take 3 to 10% of a profile.

- The day has about 115 million requests beside its 2.4 million joins. Each runs the production roster, broadcast and forwarder code, with a flat profile.
- `--scale` keeps one meeting of each group. At 0.01, eight assemblies remain in place of 0.64, and each takes over a minute, because a change goes to all of its members.
- Two scans of the gateway took 37% during an assembly: `refreshPublishers` rebuilt all entries for each toggle, and `hasChatMessage` read all retained chat for each message.
- In `closure-day-twentieth.yaml --control-factor 20`, the overloaded store refuses joins: the first 45,000 members need 216,000 connections.

## Changes

All figures are from an oversubscribed 32-vCPU VM with a load average of 130. Variants ran concurrently, and the figures are user CPU time unless stated. "Storm" is the scenario of `TestDistributeJoinsWithStaleReports` at a fifth of its size, and "old day" the school day without churn at `--scale 0.01 --fleet-scale 0.02`.

| Change | Workload | Before | After |
|---|---|---|---|
| One FIFO queue per delay, timers without allocation, broadcasts discarded earlier | Storm | 16.1, 16.5, 14.8 s | 16.4, 16.6, 14.5 s: no gain |
| The same | Old day | 24.8, 24.9, 32.4 s | 24.2, 23.1, 31.9 s |
| Huge pages | Storm | 16.4, 16.6, 14.5 s | 13.3, 13.7, 12.6 s |
| Both, against 1bae2d4, one run | Old day | 30.0 s | 22.5 s |
| One publisher entry per toggle | `BenchmarkToggleAmongThousandPublishers`, wall time | 2.6, 2.0, 1.7 ms | 0.12, 0.07, 0.15 ms |
| Chat messages indexed by ID | `buildCommit` in a profile during an assembly | 20% | 5% |

The simulator's changes leave every virtual-time metric of the full storm and of the closure day's twentieth unchanged.

`school-day-hundredth.yaml` has the same churn and one assembly. It takes 266 s for 1.14 million requests, which extrapolates to 7 hours for the whole day. `closure-day.yaml` needed 92 s of wall time for its first 42 s and 110,000 members, and was stopped.

## Remaining costs

During an assembly, `sendToStripes` takes 23%, load reports 13% and `sendToTeachers`, which scans all clients, 7%. Each toggle still sends the whole list of publishers to each forwarder. Flow mode has an empty list, so it does not show that cost.

No local change gives the factor of 20 that the full days need. The next idea is one thread per zone, with the 10 ms latency to the leader as lookahead.

## Recorded runs of the simulator

Simulations on AMD EPYC VMs.

A seed of `random-overload` takes about 35 s. Two faults, or one in a fleet of two forwarders, exceed the failover reserve.

| 500 seeds from 9300000 | Passed | Violations |
|---|---|---|
| 287 within the reserve | 286 | One [false report](bugs/unsubscribed-tile-counts-as-freeze.md) of check 9 |
| 213 beyond it | 133 | Members who fit no survivor freeze, with their viewers, and so do viewers of a throttled forwarder. In 11, a forwarder with CPU time left refuses re-homing |

With `--stall 50ms`, 55 s of a school hour at `--scale 0.45 --cpu-factor 8` have 10 base-layer freezes in 3 of seeds 1 to 12. Nearly all follow stalls of 290 to 330 ms.

| Flow mode, on an oversubscribed VM | Time | Result |
|---|---|---|
| `school-day-hundredth.yaml` | 4.5 minutes of CPU, 420 MB | No violation. Fails: one of 25,010 joins takes 5.3 s, and 83% stay in their origin zone |
| `closure-day.yaml` | 20 minutes, 17 GB | Passes: 1 million present, joins 87 ms at p99 |

`school-day.yaml` extrapolates to [7 hours](simulator-speed.md), and has not run to its end.

## A sweep of random overloads

Of 500 seeds of `random-overload` from 9300000, 286 of the 287 within the failover reserve passed; the other is a [false report](bugs/unsubscribed-tile-counts-as-freeze.md). Of the 213 beyond it, 133 passed. `school-day.yaml` has not run to its end.
