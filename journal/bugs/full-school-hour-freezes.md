# full-school-hour-freezes

**Partly fixed.** Found by a model that ran the benchmark.

**How it showed.** 6 of 12 [school hours](../school-hour-bottlenecks.md#5959dbc7-against-1bae2d4) near the capacity broke check 9, with 1 to 109 freezes. Some lasted 5 s, and most came 6 to 12 s after the kill.

**Wrong guess.** The moves after the failover. No traced freeze of a real run had a new transport within 16 s. The time only reflects the load: between the kill and the restart, the survivors run at 90 to 100% and shed layers. From 90%, check 9 also accepts fewer explanations.

## Tracing

A temporary build logged each loop's CPU use, lateness and shedding every 250 ms, and each service of a viewer with a backlog. Six real school hours on an idle 32-vCPU AMD EPYC VM had five violations, all in the two runs whose host withheld over 40 vCPU-seconds.

The simulator had none in 16 school hours at `--cpu-factor 4 --scale 1.55`, and one in 8 shorter ones beyond the capacity. Its survivors stay near 75%, because nothing in its CPU model slows down under load. An uncommitted patch then raised every cost by 50% around the kill. Each of four seeds froze, in the same patterns as the real runs. The longest traced real freeze was 2.8 s, on a narrow link of a shedding loop; that the earlier ones of 5 s had the same cause is an inference.

A violation now names its meeting, the viewer's downlink, the pictures that arrived and their delay, recent transports and epochs, and its forwarders' CPU use.

## Causes

| Cause | Trace | Fix |
|---|---|---|
| A shedding loop charged no padding to any viewer's credit. That was meant for links with spare capacity. A narrow link kept its full credit too, and got up to 3 KB of padding per message | All tiles of one viewer stay 600 ms late for 3 to 10 s. Layers of 1,250 kbps and their padding fill a link of 1,532 kbps | Padding is always charged. While the loop sheds, a link with spare capacity earns credit up to half of that capacity |
| A busy loop serves a viewer every 100 ms or later, and each service causes one feedback packet. Nine lost ones, instead of fifteen, looked like an outage | The tiles of a wide link are suspended for 0.4 s, with an unchanged estimate | No service is deferred while feedback is 120 ms overdue |

Simulation of 55 s of the school hour at `--cpu-factor 4 --scale 1.8`, with 40% of the links changing, and the raised costs. Two of the four seeds have stalls of 5 ms. One run each:

| Padding while shedding | Violations of check 9 | Enhancement ratio |
|---|---|---|
| Not charged | 45, 7, 9, 25 | 0.877, 0.883, 0.907, 0.825 |
| Charged; links that were congested within 2 minutes keep their limit of 7% | 0, 0, 0, 1 | 0.829, 0.854, 0.879, 0.766 |
| **Charged; only the link's spare capacity limits it** | 0, 0, 0, 0 | 0.863, 0.879, 0.899, 0.815 |

The one violation of the second row is the lost feedback. With both fixes, 16 new seeds with costs raised by 40 or 50% had five: two at a link change, as below, and three of one viewer behind a stall of 104 ms on a loop at 100%. 24 further seeds at scale 2, with costs raised by 25 or 35% and the higher limits of admission, had none.

## Still open

Real processes on loopback on an idle 32-vCPU AMD EPYC VM, 0b611dcc with the temporary log, new seeds. The survivors ran at 89 to 96% after the kill.

| Scale, seed | vCPU-seconds withheld | Smooth viewers per core | Refused | Violations of check 9 | Other violations |
|---|---|---|---|---|---|
| 6.5, 9500001 | 4 | 765 | 0 | 217 ms | 1 |
| 6.9, 9500002 | 14 | 786 | 1.9% | 1,366 ms, on two tiles of one viewer | 0 |
| 7.5, 9500003 | 10 | 703 | 8.2% | 566 ms, 245 ms | 1 |

**Each run still fails, by one or two of about 7,000 viewers.** The other violations were not identified.

| Freeze | Cause | Next idea |
|---|---|---|
| 245 ms, and probably 217 ms | The viewer's address changes or its link collapses while 183 ms of pictures are in flight. The exclusion covers only later captures. From 88% utilization a service waits for a third picture, and the loop was up to 85 ms late besides. Also 1 of the 6 earlier real runs, and 2 of 40 simulated ones | Subtract the loop's lateness from the deferral, or keep the survivors below 88%. Both cost capacity |
| 1,366 ms | Two seconds after the link fell to 690 kbps, the estimate was half of that. In two simulated runs with this pattern, the controller supposed a download. It needs no load: about 1 in 14,000 simulated falls to 400 to 1,500 kbps ends late | Start no contention from loss that the repairs of a collapse explain |
| 566 ms | A loop that was 100 ms late shed the top layer of a viewer whose link it filled. The backlog paused the tile before the keyframe | Not the second attempt below |

The freeze of 2,134 ms on an unloaded veth forwarder did not recur with its seed. It resembles the second row, which is a guess.

## Rejected

| Attempt | Commit | Why it was removed |
|---|---|---|
| Check 9 excuses pictures that a change of the viewer's address or a collapse of its link loses before their deadline, at any load, as it does for a kill | 4a9effbf | One reviewing model accepted it, and a second rejected it: so many pictures are in flight only after a delay that load can cause. It weakened the check exactly where the capacity is decided |
| A link counts as narrow until the keyframe of its shed layers, so that it keeps its priority and gets no deferral | e3fb0dcc | No gain. On an overloaded, stalling loop with 40% narrow links, 4 instead of 1 of 120 simulated seeds broke check 9, and main tiles froze for 7.0 instead of 6.9 s per hour |

**Test.** `TestSheddingLoopPadsWithinEachLinksCapacity`, `TestDeferredViewerKeepsItsVideoThroughALossBurstOnItsUplink`. The open part: `TestKnownBugsOfOverloadAndFailover/address-changes-on-loaded-forwarder`.

**Later.** [Admission now leaves the survivors idle time](admission-leaves-no-margin.md), and no service waits for a third picture. A forwarder that its host throttles still has the first kind of freeze.
