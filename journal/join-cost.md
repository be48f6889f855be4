# What a join costs, and what delays its answer

Unless a section says otherwise, figures are from real processes on a 32-vCPU AMD EPYC VM with AVX-512, shared with other work, with one run each.

## The gateway's CPU

24,094 joins in 18 s on three gateways cost 2.69 ms each. The profile is flat: WebSocket writes 24%, the TLS handshake 21%, the meetings' tasks 9%, garbage collection 7%. Each row is one change alone. The totals differ by less than the machine's noise, so the affected part of the profile, of 51 s in all, is the better measure.

| Change | Per join | Affected part | Kept |
|---|---|---|---|
| X25519 instead of X25519MLKEM768 | 2.61 ms | Handshakes 10.8 to 8.4 s | Only during congestion, because it weakens the key exchange |
| Deferred deltas, beyond 2,000 messages per second | 2.73 ms | Writes 12.4 to 10.9 s | Yes, beyond 250 per second |
| `GOGC=300` | 2.63 ms | Collection 3.6 to 1.3 s, for 52 instead of 39 KB per member | As a heap of three times the live data |
| 2 ms between proxy batches | 2.71 ms | None | No |
| Huge pages | 2.63 ms | None | No |

Session tickets were not tried, because a storm consists of first connections. **The cost of a join did not fall measurably** outside [congestion](gateway-overload.md#savings-during-congestion).

Around a re-homing of 5,813 members, one write for all queued messages and holding back bandwidth estimates together cut the gateways' CPU from 2.99 to 2.75 s.

## JSON

| Library | Decode 2,500 members | Decode an offer | Encode an answer |
|---|---|---|---|
| `encoding/json` | 4.6 ms | 15 µs | 3.5 µs |
| `go-json-experiment/json` | 2.3 ms | 7 µs | 4.4 µs |
| `segmentio/encoding` | 1.05 ms | 7 µs | 3.7 µs |

The Go client uses the last. The gateway would gain 8 µs per offer, and keeps the standard library for its untrusted input.

## The answer before the snapshot

An assembly's snapshot has up to 150 TCP segments, and the SDP answer was in the same message. The answer now comes with a preview of at most 33 members. Its version is 0, so both clients already treated it correctly: it never replaces a roster, and a resume from it gets a snapshot.

2,500 members join one meeting in 30 s over home links, in `first_frame` mode, on 7 cores:

| Design | Acknowledgement p90, p99 | First frame p90, p99 | Generator delay p99 |
|---|---|---|---|
| Snapshot in the answer | 496, 774 ms | 772, 1,204 ms | 137 ms: invalid |
| Preview | 343, 590 ms | 637, 1,011 ms | 121 ms: invalid |
| Preview, deltas in steps of 100 members, one roster scan per delta | 312, 582 ms | 574, 948 ms | 3 ms |

In the first two rows, all clients got each delta at the same instant.

## 10,000 joins per second on separate machines

Real machines: AMD EPYC virtual machines on shared hosts, connected by user-space tunnels with an MTU of 1,500 and a round trip of 3 ms. `durable-joins.yaml` adds 2 ms. All three runs were valid, admitted everybody and had no violation. The [earlier runs](separate-machines.md) had a p99 of about 1 s.

| Commit | Joins/s | Gateways | Generators | Store | p50, p99 |
|---|---|---|---|---|---|
| 4808e8e | 2,000 | 6 of 4 vCPUs | 3 of 8 | 3 of 4 | 50, 85 ms |
| 4808e8e | 4,000 | The same | The same | The same | 75, 203 ms |
| ee4122b | 10,000 | 15 of 7 vCPUs | 11 of 8 | 3 of 8 | 67, 147 ms |

In the second, the first second and the last third were slow, and the leader collected garbage 45 times. Gateways and global controllers then got a resident minimum heap. The last two runs had the CPU profiler on in the store.

**The bound of 100 ms is missed.** In the last run the fastest join took 27 ms, for its seven round trips. On four gateways examined, a commit took 19 to 24 ms on average.

| Joins | Count | p50, p99 | Over 100 ms |
|---|---|---|---|
| In the first second, in which most meetings are created | 9,929 | 88, 175 ms | 3,421 |
| In the next 8 s | 80,333 | 60, 109 ms | 1,839 |
| In the last 9 s | 90,414 | 72, 149 ms | 12,059 |
| After the first second, within the 8 fastest gateways | 60,418 | 57, 115 ms | 1,576 |

The store is no longer the main delay. A meeting's first member waits for two commits in sequence. Later the latency rises with the number of open connections, although the gateways' machines stay about half idle. Heartbeats, pings, longer collections and the tunnels all grow with that number, and were not separated. The gateways' medians ranged from 58 to 83 ms.

Next ideas: commit the first member with the assignment; send the join with the WebSocket upgrade, which saves a round trip; and trace a late join on a network without tunnels.
