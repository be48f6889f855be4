# TURN for networks that permit only TLS

**Problem.** ICE-TCP is not TLS, so a firewall that admits only TLS on port 443 passed the page and the signaling, but no media. Browsers accept no TLS candidates, which leaves TURN.

## When a client allocates

| Option | Cost | Result |
|---|---|---|
| Always, with credentials from `/check-token` | Up to six TLS connections for every browser: 180,000 people would open a million in 90 s | Not built |
| After 1 s without a response, with credentials in `joined` | A relayed member joins about 1.2 s later | Chosen |

The forwarder is ICE-lite, so the browser adds the servers with an ICE restart and no signaling. The first restart after a silence stays direct: otherwise every viewer of a crashed forwarder would allocate. The Go client sends probes without `USE-CANDIDATE` on its other paths, because the forwarder follows each nomination.

## Which peers

A list of addresses in each `Node` would be copied into every stored assignment. A challenge from the server to a requested peer would send to hosts that are no forwarders. So forwarders announce their addresses to the leader's memory every 3 s, and servers poll it. A server keeps an unlisted forwarder for an hour, since one that is cut off from the leader still serves lessons. TURN permissions have no port, so the relay socket checks that.

A server that starts while no leader exists has no peers and is not ready. The others continue.

## The client's address

The gateway may be behind a load balancer, and a client could name any address. The server therefore appends the address and a MAC to each connectivity check. coturn cannot, so its clients form one provider group.

## Freezes

`web/test/network/turn.test.js`, with real processes on four cores of a 32-vCPU VM at a load average of 35 to 80, a node lease of 500 ms, 15 pictures per second, and a delay line between two TUN devices. Each figure is the longest gap in ms of the faults that hit the viewer, in one run per round trip.

| Fault | Chromium, at 0 / 50 / 150 ms | Firefox |
|---|---|---|
| Forwarder killed | 700 / 683 / 750 | 740 / 835 / 1,430 |
| TURN server killed | 117 / 367 / 783 | 883 / 1,272 / 1,585 |
| TURN server paused | 1,000 / 1,367 / 2,000 | 916 / 1,040 / 1,698 |
| Forwarder killed and TURN server paused | 867 / 1,183 / 1,617 | 826 / 971 / 1,320 |
| Time from the click on Join to the relay | 1,408 / 1,880 / 2,813 | 1,336 / 2,056 / 2,709 |

An earlier run had at most 1,877 ms at 150 ms. Three simultaneous runs on the same four cores reached 1,883 ms at 50 ms and 2,417 ms at 150 ms. A paused server costs 500 to 750 ms of detection and six round trips, so the limit of 2 s holds up to a round trip of about 150 ms.

Two changes were then measured at 150 ms, with five or six pauses per cell:

| A paused server | Chromium | Firefox |
|---|---|---|
| Before | 1,717 to 1,867 | 1,515 to 1,870 |
| **A relayed session polls 500 ms after its last packet, whatever the phase** | 1,583 to 1,700 | 1,409 to 1,610 |
| The candidate pool holds the next restart's allocations (606b4df9) | 1,083 to 1,350 | Not applied |
| Both | 983 to 1,267 | 1,326 to 1,541 |

The first was kept. In its run the longest freeze of any fault was 1,773 ms, for Firefox at a killed server, which took 2,085 and 1,921 ms in two runs without it. The pool saves four round trips but was removed, for two reasons from memory of libwebrtc that were not run. Changing the servers' order makes the next renegotiation an ICE restart, so each uplink probe of a publisher would change its server. And after a NAT's address change the pooled allocations are dead too. It would suit viewers who publish nothing. From a round trip of about 200 ms the freeze still exceeds 2 s, by extrapolation.

The Go client, in three runs on loopback: 36 ms for a killed server, 1.23 s for a paused one, and 1.4 s for a killed forwarder at a lease of 1.5 s.

What failed first:

- **A paused server froze Chromium for 3.7 s.** The new allocation was ready after 0.7 s, but Chromium keeps the path with the higher priority until it has been silent for 2.5 s, and priorities follow the order of the URLs. Moving the silent server to the end gave 0.75 s.
- **The loss of both froze Chromium for 2.4 s.** I blamed the timeout of 1 s, and halving it changed nothing. The cause was the same priority: the successor answered through the second server, so no restart followed. The timeout now ends only when the new path is selected.
- **Chromium needed 3 to 14 s for an allocation.** It resolves the server's name with a final period, which the test's hosts file lacked, and the firewall dropped DNS.
- **Firefox's statistics name the wrong relay** when it has two, so the test pauses each server in turn.
- **Firefox failed its DTLS handshake after the first restart**, in 9 of 14 joins, although ICE had connected. The reason inside Firefox was not found. It now gets a new connection with TURN instead of a restart. The table's join times precede that change.

## Viewers per core

`BenchmarkTURNServer`: each viewer receives 1,800 kbps of video in five tiles and one microphone over TLS, and publishes nothing. The server has one core of the same VM, on loopback. The figure is viewers divided by its CPU share, in alternating runs of 10 s.

| Server | 200 viewers | 400 viewers |
|---|---|---|
| One read and one TLS record per datagram, as pion/turn does | 211, 206, 204 | Saturated: 42% of the pictures arrive |
| `recvmmsg`, and one record per batch | 357, 339, 359 | 425, with 97.7% of the pictures |

The profile is flat: 56% is in the kernel, with a quarter each for the UDP reads and the TLS writes, and a fifth for the feedback's direction. UDP GRO would save a part of the reads. It was not tried, because few members are relayed. Each connection has its own `turn.Server`, so that clients share no lock and the library's callbacks know their connection.

## The connection test

The page joins a meeting of its own and completes ICE and DTLS once per path and TURN server. A page without a token would let anybody create meetings and download at 1 Gbit/s, so it needs a link. The forwarder's estimate probes only as far as a viewer's tiles need, so the page measures the line with HTTP transfers: 9.2 to 9.6 Mbit/s behind a token bucket of 10. A limit that applies only to UDP is therefore not seen.
