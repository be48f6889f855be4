# A successor adopts a transport under its own SSRCs

## Problem

After a failover each member needed an offer, an answer, ICE and DTLS. 20,000 viewers froze for over 5 s, and Chromium's publishers restarted at 180p. A successor that has the SRTP keys needs none of that, but then several forwarders hold one AES-GCM key, and a paused one can resume at any time.

## How nonces stay unique

| Option | Verdict |
|---|---|
| The same SSRCs, with indexes that jump ahead | Not built. A browser accepts a jump of less than 32,768, so each forwarder needs a limit that a gateway keeps extending, and media would stop without gateways. Chromium also plays stale audio on a slot that the successor leaves idle |
| New SSRCs from a counter at the owner | Not enough: a deposed owner and its successor can give the same number to two forwarders |
| New SSRCs from ranges that each holder splits for the next | Not built. Halving ends after 16 steps, and fixed blocks need durable state |
| **New SSRCs from the transport ID, and no encryption before the client's check** | Chosen. The client is the only party that sees every adoption, and it checks one forwarder per ID. No counter is shared, so a new owner can read the keys from the forwarders |

With the SSRC offset removed, `TestNoNonceRepeatsWhenReplacedForwardersResume` reports 23 repeated SRTP nonces and one of SRTCP.

Three things besides the keys had to carry over:

- **Rollover counts** of the uplink. The successor tries 32 per packet, up to 1,024. Reporting them would leave a race at each rollover.
- **Transport-wide sequence numbers.** By its source, libwebrtc reports from the lowest number that it has seen, so a step backwards would yield feedback for unsent packets. The forwarder reports its number every 4,096 packets, and the successor adds 8,192.
- **The estimate**, from the last viewer status.

## Browsers

Real processes on 8 cores of a shared 32-vCPU AMD EPYC VM, no added delay (the kernel had no netem), a Chromium teacher at 720p, the default lease of 400 ms. The longest gap of a Chromium viewer; Firefox was within 40 ms of it at the median.

| Step | Fault | Runs | Median, ms | Longest | Lowest picture |
|---|---|---|---|---|---|
| New connection | Drain | 12 | 117 | 167 | 180p |
| Adoption with a local ICE restart | Kill | 6 | 625 | 817 | 720p |
| Without the restart in Chromium | Kill | 6 | 633 | 683 | 720p |
| With a pending candidate | Kill | 20 | 575 | 700 | 720p |
| The same | Drain | 20 | 233 | 283 | 720p |
| With `a=extmap-allow-mixed` and a forced keyframe | Kill | 20 | 483 | 567 | 720p |
| The same | Drain | 20 | 108 | 167 | 720p |

With Firefox as the teacher, 20 kills took 367 to 576 ms, and 20 drains a median of 83 ms. Its viewers fell to 176p for a moment after 3 kills, and to 360p from one drain for about 15 s. One drain took 433 ms. The drains were not traced.

The 176p came after 2 of 20 and 1 of 30 further kills. A trace of the last showed that the successor's first packet was the smallest encoding's keyframe. The merger knew of no other encoding, and released it 6 ms before the next one came. The first keyframe now waits up to 30 ms for each encoding that has sent nothing, and 40 kills then kept 720p, with gaps of 350 to 609 ms.

**The pending candidate.** Chromium sends the first check for a new candidate at the next tick of a 250 ms timer. The plan was to send the successor's candidate during the lease wait, but the leader suspects a forwarder only about 80 ms before it commits. libwebrtc shortens the tick to 48 ms while any candidate has had fewer than three checks, and one with an unknown username fragment never gets any. Its statistics show no request sent. Added too early, it broke ICE-TCP: it makes libwebrtc forget the real candidates, which later local ports need. The page now adds those again.

**The encoder restart.** The first guess for the drain's 233 ms was the viewer's negotiation. Logs showed 80 to 90 ms without pictures at the publisher instead, and two keyframes. Each `setRemoteDescription` took 67 to 87 ms and reset `framesEncoded`. With the offer's `a=extmap-allow-mixed` repeated in the answer it takes 9 to 13 ms and resets nothing. Repeating the offer's `rtcp-fb` and `rtcp-xr` lines made no difference. One of three traced drains before that change stalled for 617 ms; its cause was not found, and it has not recurred in 32.

## A change of network

The page polls its candidate pairs, and restarts ICE after 500 to 750 ms of silence. The forwarder is ICE-lite, so the old answer serves again.

| Change | Before | After, 8 runs |
|---|---|---|
| A NAT loses its bindings | Not measured | 633 to 900 ms in Chromium, 473 to 898 ms in Firefox |
| Chromium's local address changes | 7,450 ms, one run | 2,100 to 2,267 ms |

The second misses the target of 1.5 s. Chromium on Linux offered the new address 2.04 s after the change, also to an ICE restart that began earlier. Two ways around that were rejected. A peer connection from an iframe without camera permission binds to the wildcard address, as a trial confirmed, but its audio would belong to another frame's playout device and echo canceller. Using such a connection only for recovery needs a new WebSocket and a handshake, and restarts the publisher at 180p.

The Go client checked after 200 ms of silence and reported after 300 ms more. It now has the browser's 625 and 500 ms.

## Synthetic clients

"New connection" is the same build with `adoptable` off. VMs with 8 vCPUs, real processes, default home links, three seeds each.

| Run | Adoption | New connection |
|---|---|---|
| About 500 members on 3 forwarders, one paused: freeze p50 | 420 to 450 ms | 463 to 533 ms |
| The same, p99 | 444 to 484 ms | 814 to 889 ms |
| 3,200 members in `first_frame` mode, their only forwarder killed: added forwarder and gateway CPU per member in 3 s | 0.9 to 1.3 ms | At least 2.5 ms, unfinished |
| The same without resuming their tiles, in 8 s (two seeds) | 0.5 and 0.6 ms | 6.7 ms |

Both CPU rows overloaded the generator's two cores, by 7 s with new connections, so those include repeated handshake flights. Against a clean handshake of about 1.4 ms and the gateway's 0.5 ms, adoption costs 0.3 times as much, not 0.2. `first_frame` mode has no metric for the first picture after a fault.

In virtual time, `school-hour.yaml --scale 3.6` on four seeds has a fault freeze p99 of 548 to 722 ms, against 1,682 to 1,854 ms.

## Recorded runs

| Longest gap of a 720p picture in 20 faults, ms | Chromium 156: median, longest | Firefox ESR |
|---|---|---|
| Forwarder killed | 450, 533 | 504, 571 |
| The same behind NAT | 450, 533 | 490, 564 |
| The same over TCP | 500, 583 | 537, 610 |
| Forwarder drained | 100, 133 | 100, 118 |
| NAT bindings lost, and their ports blocked (8 faults) | 792, 1,183 | 648, 1,233 |

These are from `unshare --map-root-user --net node web/tools/measure_rehoming.js --fault kill --path udp` and its other options, with a Chromium publisher and no added delay, on a shared 32-vCPU AMD EPYC VM. Every kill and drain kept 720p and the connection. So did 40 kills with a Firefox publisher, with gaps of 350 to 609 ms. [Changes of address](browser-client.md#changes-of-network) have their own figures.

A move off a forwarder that has just lost half of its CPU freezes main tiles for 233 to 300 ms at p99 in four runs of `hot-forwarder-multicore.yaml`, and for 133 and 500 ms in two of `hot-forwarder.yaml`, on 32 idle AMD EPYC vCPUs.

## Gaps in real browsers

| Longest gap of a 720p picture in 20 faults, ms: median, longest | Chromium 156 | Firefox ESR |
|---|---|---|
| Forwarder killed | 450, 533 | 504, 571 |
| The same over TCP | 500, 583 | 537, 610 |
| Forwarder drained | 100, 133 | 100, 118 |

These are from `unshare --map-root-user --net node web/tools/measure_rehoming.js --fault kill --path udp` and its other options, without added delay, on a shared 32-vCPU AMD EPYC VM.
