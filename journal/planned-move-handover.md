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

Most of the remaining long freezes that were inspected coincide with packet loss at the start of the new transport. A receiver cannot know that the first packets of a slot are missing, so it waits for another keyframe.
