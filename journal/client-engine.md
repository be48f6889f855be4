# One client without I/O for applications and the load generator

## Problem

The load generator needs 20,000 viewers (3 million packets/s) on 16 cores, and 180,000 mostly idle sessions on one machine. Its results count only if it runs the logic that real clients run. That leaves about 2 µs per received packet.

## Options

| Option | Outcome |
|---|---|
| A pion `PeerConnection` per session | Not built. Earlier measurements put a socket and a goroutine per viewer at 7.6 µs per packet before any RTP logic |
| Media without I/O, signaling on goroutines | Not built. Fencing must take effect between two packets, so assignments and packets need one order; a lock per packet would provide it |
| Signaling and media in one state machine | Built. Retries, reconnection and re-homing also become testable in virtual time |

`BenchmarkReceive`, one core of a 32-vCPU AMD EPYC VM shared with other work, one run: 332, 333 and 487 ns per 1,000-byte packet with 1, 1,250 and 20,000 sessions, and no allocation. Decryption is about 40% of it. Three choices keep it there: the reorder buffer has no memory until there is a gap, each slot caches its source's state, and one timer per session is moved only when a deadline gets earlier.

The benchmark flatters it. In the load generator (1,079 viewers on six event loops, real processes, the same VM at a load average near 90), `HandleDatagram` took 30% of the generator's CPU, roughly 4 µs per packet with the generator's own recording, which is about a quarter of that. Nearly all of it is cache misses along the chain of engine, transport, receiver, slot, keys and arrival times. The generator now prefetches that chain; see `load-generator.md`.

The DTLS handshake is the exception to "no I/O": pion runs it on goroutines, which post their results to the event loop. Both ends together take about 2 ms, of which about half is public-key arithmetic, and allocate about 250 kB. Writing an offer and parsing an answer with eight slots takes 0.06 ms.

## Changing transports in a planned move

The first idea was to merge both transports and drop every position that was already delivered. That is wrong when they carry different layers: the faster one wins each packet, so the layer changes between keyframes. The next idea, to switch at the new transport's first keyframe, fails when the new transport is slower: its keyframe has always been delivered already.

The client therefore delivers each source from one stream, and changes it in three cases:

1. The new stream has a keyframe after the last delivered position.
2. The new stream ends a picture with the packet that ended the last delivered picture. The layers are then equal.
3. The old stream has a keyframe while the new one is already flowing. The client leaves that keyframe to the new stream, and asks for it with a PLI.

No case pauses the picture for longer than the difference between the two paths' delays.

## What the load tests found

- A dropped acknowledgement also drops the delta in the same message, and a quiet roster never reveals the gap: one member stayed outdated for 9.4 s. The client now resynchronizes when an acknowledged version is ahead of its replica.
- A dropped join acknowledgement cost the 4 s answer timeout. The join is now repeated at the first heartbeat after 0.5 s.
- In an overloaded run, an unanswered join was applied, expired, and was applied again after its meeting had been deleted. The client now takes a new session ID after 10 s of uncertainty.
- The encoder's queue delay was queued bytes over the estimate. With the congestion window stuck, pictures waited 17 s while that figure stayed low. It is now at least the oldest packet's age, and pictures older than 1 s are discarded.

## Staying like a browser

A forwarder numbers each slot from zero, so this client could request a lost first packet. Chromium cannot: it starts at the first packet that arrives and sends a PLI. The client does the same, so that measured join times are not better than a browser's.

The synthetic encoder differs from Chromium in one way. Chromium drops and resumes upper layers without a keyframe. The promise checker reads "layers switch only at keyframes" literally, so the synthetic encoder changes its layer count only with a keyframe.

Each synthetic packet carries its own capture time, picture number and checksum. A header per frame would be cheaper, but a stale forwarder's packets must be judged one by one, and the order check must not depend on positions that a forwarder writes.

## Parts of the engine

`Engine` had about 90 methods over one state. It is now a facade over `membership` (joins, resumes and answers, with a `gatewayConnection` and a `requestTracker`), `meetingReplica` and `mediaConnection`. They share only an `environment`: the host, the observer and the timer. Media reaches signaling through the interface `mediaSignaling`. All parts are fields of one struct, so that the load generator's prefetching still covers them.

A simulated `unstable-links.yaml` wrote the same history before and after, byte for byte.
