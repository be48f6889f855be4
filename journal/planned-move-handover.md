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

## An exact hand-over

The designs above cut each tile at a keyframe by arrival time, with a margin. A stricter checker then found 600 to 750 ranges of packets on both transports in a drain of 250 viewers. Only the Go client filtered them, by positions that a browser cannot read. Client positions, the awaited tiles and the replay on request are gone.

Now the old forwarder stops and reports its own positions, and the successor is held until then. The same holds for adoption and for a new connection. Migration freeze p99 in virtual time, 24 seeds of that drain: 133 to 233 ms by adoption, 67 to 133 ms with new connections. Adoption is worse for the two publishers in main tiles, who must switch before any keyframe exists and lose two round trips. Their viewers lose one picture.

Waiting for a requested keyframe before those publishers move was not built: their own keyframe would follow within the 300 ms in which Chromium ignores requests.

Sweeps found two ways to a duplicate, both in the choice of the predecessor: one whose handshake was reported after its successor's admission, and one whose first successor had sent and then failed. A third, in which the older of two transports was kept, was found by reading.

The first 26 s of `relay-faults.yaml`, in which a gateway dies and a forwarder pauses during drains, failed in 14 of 96 seeds. A successor without positions repeated the last audio packet. And an adoption that its owner had admitted but not announced made the forwarder refuse the client's offer with the same ID, which ended the session. After both fixes, 287 of 288 seeds pass; the other has one base-layer freeze.

## Leaving a starved forwarder

Real processes on 8-vCPU VMs: 900 members on 3 forwarders of one core, one throttled to half of its usage. The move starts about 250 ms after the throttle, when that forwarder is 200 ms behind. The limit is 300 ms at p99.

| Design | Runs | p50, ms | p99, ms |
|---|---|---|---|
| New connections | 3 | 67 to 133 | 367 to 467 |
| Adoption; the hand-over ends in the viewer's service | 5 | 67 to 267 | 367 to 433 |
| It ends in the loop, which first sends the main tile's backlog | 7 | 34 to 167 | 333 to 667 |
| No such burst; a keyframe that shedding has just requested ends it | 4 | 167 to 233 | 267 to 400 |
| And the successor replays the publisher's old stream from that keyframe | 7 | 133 to 200 | 267 to 1,000 |
| And the gateway ends the wait 150 ms after the publisher has switched (in use) | 14 | 100 to 333 | 233 to 733, median 367 |

**The limit is met in only 4 of 14 runs.** The burst was a wrong guess: it took the CPU from the commands that end the move. The tail is now mostly the speakers themselves. Their last picture is from the start of the throttle, and their next is the keyframe 100 ms after the move starts, so the 250 ms of detection is the bottleneck. The next idea is to report starvation sooner, or to let a speaker's successor replay from a keyframe that the old forwarder requests at its first lateness. The simulator's model of a throttle gives 200 to 233 ms and does not show this. `denied-cpu.md` continues from here.
