# A loop that is denied the CPU sheds everything at once

## Problem

`hot-forwarder-multicore.yaml` had a migration freeze p99 of 333 and 367 ms on 32 idle vCPUs, against a limit of 300. `planned-move-handover.md` blamed the 250 ms of detection.

In the second run, 870 of the forwarder's 1,340 viewers got no picture that was captured between 66 ms and 200 ms after the throttle. A trace of the loops' rounds showed why:

- Half of the CPU time gave only 35 to 40% of the throughput.
- Shedding began at 200 to 240 ms, when the loop was up to 180 ms late, and cut only some meetings.
- The rounds after the keyframe went into the old layers' backlog, and one of up to 100 ms into the replays for the successors.
- A starved loop read at most 512 datagrams per round of 40 ms, which is about the rate of their arrival. This was found last.

The slowest viewers were the speakers. Their main tile is the previous speaker, whose keyframe comes one and a half round trips after the move.

## Steps

Real processes on an 8-vCPU AMD EPYC VM: 1,100 members on two forwarders with two cores each, one throttled. That is harsher than the scenario, because the successor ends up full. One figure per run, in ms. Runs of one build differ by 100 ms, so only the first step and the trend are reliable.

| Step | Migration freeze p99 |
|---|---|
| Start | 400, 333, 433, 334 |
| Base layers only after 50 ms of denied CPU, and moves 50 ms later | 267, 333, 267 |
| And the backlog is skipped | 267, 267, 200 |
| And no enhancement layer goes to new relays | 233, 233, 233 |
| And thumbnails wait; with a shorter wait for the publisher's switch | 233, 200, 233 |
| Thumbnails wait only 200 ms, and the wait for the switch is as before | 300, 267, 267, 233, 167 |
| And a starved loop reads until its socket is empty | 300, 267, 200, 267, 233, 200 |
| And the main tile is flushed at the hand-over, while the VM was noisy (generator p99 3.4 to 11.5 ms instead of 2.3 to 3.3) | 367, 367, 233, 233, 367, 233; without the flush 433, 233, 333 |
| And at most 110 ms is skipped, on the noisy VM | 233, 367, 367 |

In the noisy runs, whole groups of viewers missed the publisher's first keyframe on the successor. The probable cause is its own lateness at full load. That was not traced.

| Also tried | p99 | Verdict |
|---|---|---|
| Moves at the first denied window | 267, 300, 267 | No gain, and weaker evidence |
| 60 instead of 150 ms for the publisher's switch | 233, 300, 267 | No gain |
| Rounds of 10 instead of 40 ms | 267, 300, 300 | Worse |
| Moves only after 250 ms, so that the loop catches up | 300, 267, 367, 333; after the fix of the reading 200, 267, 267 | No gain: base layers alone fill this loop |
| Moves only after 500 ms | 267, 200, 267, 333 | No gain |

## Mistakes

- The first version renewed the denial at each late window, and then left the ledger's limit at zero. In simulated random overloads, the enhancement ratio fell from 0.98 to 0.82. The denial now limits the tiles and leaves the ledger alone.
- Skipping the whole backlog froze eight tiles for 200 ms in `random-overload` seed 3017, where no move followed. Hence the 110 ms.
- A loop that base layers relieved asked for no move, took its layers back after 1 s, and was then barred from a second denial. Those moves had 200 to 267 ms in six simulations, and 200 to 300 ms on the VM. With moves at the third denial in a row, the simulations have 133 to 200 ms.

## False alarms

A host's interruption looks like the start of a throttle. A single stall is no denial, because the window starts after it. A false denial costs one second of enhancement layers on one loop. A false move is far worse, because the forwarder then counts as small for 30 s. So moves still need a lateness of 60 ms, or three denials.

That does not make a contended host safe. On the 32 vCPUs of a VM that was full of other work (generator p99 23 to 75 ms, so invalid), forwarders reported starvation during the arrivals in four of four runs, two of them before this change. A third of the members were then refused in the two with the full scenario.

## Results

The full scenarios on `fb28b7e`, with real processes on 32 idle AMD EPYC vCPUs, one run per unused seed. All are valid, and none has a safety violation.

| Scenario | Seed | Migration freeze p99, ms | Result |
|---|---|---|---|
| `hot-forwarder-multicore.yaml` | 7101, 7102, 7104, 7105 | 233, 233, 267, 300 | All pass, the last without margin |
| `hot-forwarder.yaml` | 7103 | 133 | Passes |
| `hot-forwarder.yaml` | 7106 | 500 | **Fails** |

In seed 7106, six meetings moved 1.85 s after the throttle, and at least three viewers froze for 500 ms. Its history was not kept, and the cause is unknown. The simulation of that seed has 133 ms.

Migration freeze p99 in ms, on 8-vCPU VMs, with seeds that were not used for tuning. No run had a safety violation.

| Workload | Before | After |
|---|---|---|
| Two forwarders with two cores, as above | 333 to 433 | 267, 300, 267, 267 |
| 1,000 members on three forwarders with one core | 367, 300, 300, 300 | 267, 200, 267, 300, 300, 267, all before the third denial asked for moves |
| A third of `hot-forwarder.yaml` | 200 | 167, 200, 167, 133 |

Sixteen simulated random overloads with one throttle (seeds 3000 to 3041) all pass, as they did before. Their enhancement ratios are within 0.013 of the earlier ones, except one that fell from 0.87 to 0.83. Other changes lie between the two builds too.

Two kinds of gap remain, each for about 0.5% of the viewers:

- A speaker whose main tile has a round trip of over 50 ms.
- A viewer whose `adopt` message is lost, and waits for TCP's retransmission after the old forwarder has stopped.

`assembly.yaml` once had 533 ms, with 1,500 members on 8 vCPUs. A 38 s copy of that with only the rolling restart has 100 to 200 ms in four simulations and in three runs on 16 reserved cores of a shared VM, one of which was invalid. The 533 ms was not reproduced, and its cause is unknown. One of the simulations suspended a tile for 233 ms, 1.3 s after a move.
