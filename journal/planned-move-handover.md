# A planned move never sends a tile twice

## Problem

In a planned move the client keeps its old transport until each tile has a keyframe on the new one. Both forwarders sent every tile at the viewer's full estimate meanwhile. In a school hour, a 1.3 Mbit/s link dropped 200 packets per second for 2.6 s, and the keyframes that would have ended the overlap did not get through.

## Options

Real processes on 4 cores of a 32-vCPU AMD EPYC VM shared with other work. The workload is harsher than the scenarios: 9 classes with about 200 members, 80% of them on DSL or mobile links of 1 to 4 Mbit/s, and three forwarders drained in turn. One run per row.

| Design | Seed | Migration freeze p90 / p99 | Smooth sessions |
|---|---|---|---|
| Both transports send until the client closes the old one | 5 | 1,600 / 3,733 ms | 88.1% |
| The old one stops at the next keyframe that it reads; the new one replays nothing | 5 | 367 / 500 ms | 97.6% |
| The same, but decided by the keyframe's arrival time, with a margin of 20 ms | 5 | 133 / 467 ms | 98.1% |
| The same | 6 | 100 / 533 ms | 98.5% |

Closing the old transport as soon as the new one connects was not built. It freezes every tile until a keyframe arrives, which the request limit can delay by 500 ms.

The second row assumed that a keyframe rarely falls between the new transport's handshake and the old forwarder's reading of it. It does so often: publishers move at the same time as their viewers and start with a keyframe, and a cursor on a narrow link is behind its log. Neither transport then delivered that keyframe.

## Choice

The gateway marks the new admission `is_successor`, and sends `hand_over` to the old forwarder when the new transport has keys. Each tile then changes transports at one keyframe. Clients need no part in it, so browsers gain too.

## Lost first packets

In an assembly of 700, 4 of 543 moved viewers froze for over 500 ms, each after a loss at the start of the new transport. A receiver sends no NACK for packets before the first that it receives.

The Go client first requested them, because a slot starts at sequence number 0. That was withdrawn: no browser does so, and the figures must hold for browsers. In libwebrtc, `PacketBuffer::InsertPacket` accepts older packets until a frame is decoded, and `OnAssembledFrame` requests a keyframe if the first frame is none. So the forwarder answers such a request with the slot's first 6 packets, and the Go client behaves like libwebrtc. This was checked against the source, not in a browser under loss.

## Tiles that both transports sent

A starved forwarder reads `hand_over` after the keyframes that its successor has requested, and then continues those tiles. The client also waited 2.5 s for suspended tiles before it closed the old transport. Galleries on links of 1.4 to 3 Mbit/s had full queues for that long. The successor now reports which tiles it still awaits, the gateway ends the others on the old transport, and clients do not wait for suspended tiles.

## Replaying the main tile

If the old forwarder stalls, nobody delivers the pictures until the next keyframe. A client that reports positions discards duplicates, so its successor may replay the main tile's base layer from a keyframe of up to 600 ms ago. **Browsers report no positions and do not get this.**

Simulation in virtual time: 400 viewers, 40% of them on links that step down to 0.3 to 2 Mbit/s, moved up to six times each. Viewers with a gap over 300 ms, on three seeds:

| Replay | Viewers |
|---|---|
| Never | 4, 10, 6 |
| Always | 16, 16, 9 |
| From 1 Mbit/s, with spare capacity or a base-layer main tile; old audio ends at the hand-over | 6, 2, 5 |
| The same, and on any link if the client asks after 120 ms without a picture | 2, 4, 4 |

The last is in use. The rest are links at over 85% on which the old transport's backlog meets the new one's keyframe. Without the request, 8 of 131 viewers of a starved forwarder froze for over 300 ms, 7 of them on narrow links.

Serving the main tile first on either transport during the hand-over changed nothing for galleries in simulation, and was not kept.
