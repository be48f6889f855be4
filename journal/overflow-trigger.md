# The overflow trigger discounts Poisson noise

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

The gain came from outside the trigger. New meetings were refused for the growth of running classes even when the zone that would take that growth was seconds away. Within 8 s of the expected boot, only present load refuses a meeting now.

## Choice

The highest rate over 15 to 60 s, minus 1.2 deviations, times 1.6, with that admission rule. On 200 other seeds: **4% late starts and 12% needless ones**. A refusal costs more than an idle zone, so the balance leans that way. Schedules remove the guess for meetings that are announced.

The trigger is per home zone, not for the whole fleet. It can start a zone while other home zones have room, which keeps that room for a zone failure. The simulated school day starts and stops a zone 10 times.
