# crash-of-20000-viewers

**Open, as a lack of capacity.** Found by a model that read this journal, and in a model tester's run.

**How it shows.** `forwarder-crash-20k.yaml` refuses viewers before the crash. Real processes on 32 AMD EPYC vCPUs, seed 27010841, alternating runs:

| Code | vCPU-seconds that the host withheld | Refused | Viewers at the crash | Fault freeze p99, longest | Violations |
|---|---|---|---|---|---|
| 334e8e1 | 0.4 | 14% | 18,876 | 1.4 s, 1.6 s | 0 |
| 3e72558 | 0.8 | 16% | 18,569 | 1.4 s, 1.8 s | 0 |
| 3e72558 | 0.4 | 16% | 18,671 | 1.1 s, 1.5 s | 1 |
| 334e8e1, invalid | 130 | 25% | 17,783 | 1.0 s, 1.4 s | 0 |
| 3e72558, invalid | 318 | 27% | 16,785 | 3.7 s, 5.5 s | 132, mostly unanswered joins |
| 334e8e1, invalid | 378 | 60% | 10,307 | 7.6 s, never | 92,967, mostly unanswered joins |

**The recovery holds** in the three valid runs: no re-homing is refused, a publisher sends 5 keyframes at p99, and no uplink drops a packet. The one violation is a freeze of 466 ms before the crash, 0.7 s after eight forwarders had begun to start on the full forwarder's cores. It was not traced.

**The refusals are explicit.** About 16,800 smooth viewers take 11.5 to 11.7 of the 13 cores, so in proportion the scenario's 20,157 need about 13.9. Batching makes a fuller loop cheaper, so this is an estimate and no proof. An earlier version that admitted them all froze base layers (large-scenarios.md).

**With [the later limits](../full-cpu-admission.md#runs)**, 5% instead of 15% were refused, and 20,085 viewers were present at the crash, in one invalid run.

**On veth, with other core splits.** The workload is unchanged. Real processes on 32 AMD EPYC vCPUs, one run each. The first row is 321320dd, and the others are 0b611dcc, which pins each receive thread to one core.

| Cores: forwarders, control, harness | Seed | vCPU-seconds withheld | Generator delay p99 | Refused | Viewers at the crash | Fault freeze p99, longest | Violations |
|---|---|---|---|---|---|---|---|
| 13, 3, 16 | 5 | 24 | 3,178 ms: invalid | 0 | 20,573 | Never recovered | Not kept |
| 12, 2, 18 | 9500012 | 35 | 54 ms: invalid | 0.17% | 19,820 | 1.73 s, 2.01 s | 0 |
| 11, 2, 19 | 9500011 | 374 | 60 ms: invalid | 24% | 20,208 | 2.11 s, 2.29 s | 0 |
| **10, 2, 20** | 5 | 5 | **3.0 ms: valid** | 23%, all admitted by 55 s | 20,573 | **1.93 s, 2.39 s** | 37 freezes, the first of 320 ms at 28 s |

The last row is the first valid run with all viewers present. Its recovery meets the target of 2 s, but **no run passes**. The 37 freezes were not traced.

- **The bottleneck is 32 cores.** Admission needs about 13 for the arrivals, although the forwarder then uses 7.3 to 7.9. The harness needs about 20, and the control plane 2.
- **The generator's profile is flat.** At 1,091 viewers on one core, the receive threads take 18%, `sendmmsg` 25%, `recvmmsg` 11%, and decryption and queueing 12%. Pinning the receive threads was not measured alone.
- **Next idea.** The forwarder measures its first cost factor on loopback, where work costs about 1.5 times as much as on veth. If it learned the real factor sooner during 800 joins per second, 10 cores might admit all. Otherwise the generator needs a second machine.

**Fixed with rehoming-refused.** In the scaled simulation, which has only one successor, all of 20 seeds refused re-homing and froze tiles for 1.6 to 3.5 s. Now none does, and the longest freeze is 0.6 s.

**Test.** `TestSurvivorCarriesMembersBeyondTheReserve/crash-of-a-full-core`. Since service-batching.md that simulation refuses no join in 20 seeds, so only real processes can show the bug. It lacks the load of 20,000 offers on the gateways.

**State at 3360fe69.** A forwarder on 13 cores is at its CPU limit with 20,000 viewers, and refuses 5% while they arrive.

**An expected failure.** The scenario, simulated on one core at `--scale 0.077`, refused nobody in 2 seeds, and neither did 8 seeds at a tenth of that size. That shows no fix, because the CPU model is too cheap here: this load takes 62% of a modelled core, whereas 20,157 viewers need 13.9 of 13 real cores, or 106%. `TestOneForwarderAdmitsLoadOf20000ViewersAtMeasuredCost` raises the CPU factor by that ratio, and about 30% are refused. That is more than on real processes, whose runs predate [the present admission margin](admission-leaves-no-margin.md).
