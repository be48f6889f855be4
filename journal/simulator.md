# One deterministic simulator

## Problem

Four simulators existed. `virtualrun` had real loops and clients under a gateway that admitted everyone. `fleetsim` had the real leader over models of gateways and forwarders. `media/testbed` had the real congestion controller between a model source and a model viewer. None ran the production admission path, so all of them passed while `camera-surge.yaml` froze 43% of its main-tile time on real processes. `virtualrun` ran in a `testing/synctest` bubble: four runs of one seed differed, and a failure could not be replayed.

## How to be deterministic

| Option | Result |
|---|---|
| Keep `synctest`, and seed the nodes | Rejected by reading the runtime: it draws the order of simultaneous timers and of `select` cases at random, and goroutines run in parallel. It also needs a `testing.T`, so no command could use it |
| Build with a patched runtime, and run the four roles unchanged | Not built. It would need no discipline in production code, but the released binary could not simulate, and each Go release would need a new patch |
| One event queue, with coroutines (`iter.Pull`) for code that blocks | Chosen. The loops' `Run`, the generator's loop and the meetings' task queues run unchanged |

The price is discipline: `system.System` for clocks, timers, goroutines and randomness, and `ordered` for maps. A type-checked search listed every use of these and every range over a map; about 25 ranges had an effect. The first complete run then repeated byte for byte. Two hot ranges stay unordered, the broadcasts to a meeting's clients, and the simulator sorts their output by connection instead.

pion's DTLS has its own goroutines and timers, so a model with the same flights replaces it. Keys and ICE credentials still come from `crypto/rand`, and no decision depends on their values.

## The CPU model

The costs are the fit of `cpu-budget.md`: 3.6 µs per message, 1.7 µs per sent and 2.55 µs per received datagram, 2 ms per handshake. So the simulator cannot show that those figures are wrong. It shows what admission and scheduling do if they are right. A full core of 780 viewers costs about 0.8 s per simulated second, so `--cpu-factor` slows the cores until a few hundred viewers fill a fleet.

That scaling found two places where production was not proportional to the core's speed:

- The budget took polling as 0.2 of the *reference* core. At factor 16, all work counted as light, where polling is twice the work, so the calibration would have settled at a third of the true factor. This was found by reading, before any run. Polling is now a share of the machine's own core.
- The loop balancer had thresholds in kbps. On seed 122, two of five loops carried everything, and the first lost base layers. With shares of the loop's capacity, that seed went from 313 freezes to none.

A mistake of the model: it charged a handshake again for each retransmitted flight that arrived while its step was queued. A 7-core forwarder then used 15 cores, and its budget fell to an eighth.

## Random overload

| State | Seeds | No check 9 violation | None among unaffected viewers | Seeds without a fault that are clean |
|---|---|---|---|---|
| First sweep | 192 | 33 | 54 | 12 of 49 |
| Loop balancer in shares, and the exact hand-over of planned moves | 160 | 73 | 99 | 31 of 45 |
| The scorer skips refused speakers | 112 | 67 | 100 | 31 of 32 |
| Starved forwarders may move into the reserve | 115 | 70 | 99 | 32 of 32 |
| Seeds 0 to 223, complete | 224 | 143 | 189 | 54 of 55 |
| Relays counted as measured, and the new congestion controller | 221 | 136 | 168 | 55 of 55 |
| New seeds, 1000 to 1499 | 500 | 313 | 405 | 122 of 129 |
| The same seeds. A tile whose source lost its forwarder counts as affected | 500 | 314 | 419 | 122 of 129 |
| The same seeds. The scorer expects the host until a speaker is detected | 500 | 325 | 433 | 128 of 129 |

Other work landed between the rows too, so a row's gain is not that of its change alone. The sweeps with fewer seeds than 224 were mostly read before their slowest seeds had ended.

The third row was a fault of the checker. Under overload the scheduled speaker is often refused. The scorer then expected "another publisher" on the main tile, while the clients kept the last speaker that the servers had announced, and it counted up to 28 s of freeze on a tile that was playing. The wrong guess was a lost speaker event between loops.

The last two rows change the judge after its results were seen, so 384, 401 and 410 passing seeds are mostly not a gain of the product. On seed 129, the "unaffected" freezes were tiles of publishers whose re-homing had been refused, and who turned their camera on after the kill. On seeds 1434 and 1491, the tile that the scorer called frozen was playing as a thumbnail: it expected a speaker whom no forwarder had detected. The freezes after a fault remain, and their cause is not established.

## Flow mode

| Option | Result |
|---|---|
| A thin owner over the real coordinator | Not built: it is a second model of the gateway, which is what this work removes |
| Real meetings and forwarders with all their timers | By arithmetic, 1.5 billion meeting ticks and 180 million load reports per school day |
| The same, but an idle process stops its clock | Chosen. A meeting stops 17 s after its last input, and a forwarder after 0.6 s. Skipping timers with a running clock would have looked like a stalled loop to the governor |

The school day took 69 s with the models, and takes 21 minutes now. With the models, ten times the school day took 36 minutes and showed that the leader breaks first: 3.4 s of computing in its busiest second, and 1.6 s for a takeover. That size has not run on the real path. The real path costs about 0.3 ms per session in a storm, with a flat profile of cache misses. Two parts stood out at `--scale 0.03`: deferred roster updates of assemblies (19%), which flow mode now spaces by 15 s, and the load report's walk over every transport (13%), which now visits only pending ones in production too.

`--no-admission-limit` went with the model forwarder. `full_forwarder_count` shows the same herding: zero with reservations, positive with `least-loaded`.

## The testbed's cases

They are scenarios in `links_test.go` now, with the same thresholds where the bench has the metric. Not carried over: loss of feedback alone and of keyframe requests alone, because a scenario's loss applies to both directions (a lossy publisher link and a 12 kbps uplink stand in), groups without the exchange of summaries, and the assertions on the controller's internal state. The RFC 8867 cases bound the frozen share and the enhancement ratio instead of each flow's rate. Their pause lasts 10 s instead of 20, because a member without a link expires after 15 s. With 120 viewers the collapse had a throughput variation of 0.054, against 0.05; with the testbed's 150 it has 0.022 to 0.042 on three seeds.
