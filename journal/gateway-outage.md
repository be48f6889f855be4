# The main tile follows the speaker without a gateway

## Problem

The `speaker` message and the `subscribe` that answers it both need a gateway. While none ran, a class heard its speaker and watched the previous one.

## Options

| Option | Outcome |
|---|---|
| Signaling over the media path, as RTCP or a data channel | Not built. A browser can send no RTCP of its own, and the forwarder has no SCTP |
| The forwarder always selects the main tile | Not built. It would save a round trip per switch, but each layout rule of the page would need a copy in the forwarder |
| The forwarder selects, and the client infers that from a source that it has not requested | Rejected on paper. A late packet of an earlier subscription looks the same, and the page would show one member under another's name |
| **The forwarder selects only without an owner, and says so in the CSRC** | Built. The source ID had an unused kind |

A forwarder noticed a gateway that stops silently only through gRPC's keepalive, after 50 s. Gateways now send an empty batch every 2 s.

## First result

Twelve classes with a new speaker every 6 s, and all three gateways killed for 30 s: real processes on four shared cores, one run. Before, no switch of the outage took effect. Now 99% of all switches render within 768 ms, and 99.97% of the audio is timely.

## The rest of the layout

That run still broke checks 9, 10 and 12, with 141, 61 and 1 violations, and 28% of its sessions were smooth. Three things were missing.

| Missing | Option | Outcome |
|---|---|---|
| Thumbnails: a new speaker changes the strip too | Send every candidate | Rejected on paper: it costs a slot and a base layer per viewer at all times |
| | A list of candidates in the tile | Rejected on paper: tiles would no longer be comparable, and each subscription would double in size |
| | **One spare source, its priority, and the source to omit** | Built. The strips of all speakers are subsets of one list that is one longer. On later pages of the strip it is wrong for a speaker of an earlier page, by one thumbnail |
| Suspensions were not announced | The client infers them from missing packets | Rejected: it could not tell them from a freeze, and neither could the checker |
| | **The octet count of each slot's sender report carries the slot's state** | Built. It is the only field left that a page can read. Nothing uses the count itself |
| A new speaker stayed at 180p | A publisher raises its layers while it speaks and has no gateway | Rejected on paper: noisy microphones would raise them during every gateway's failover |
| | **The same field carries the demand** | Built. A publisher that receives nothing has no sender report, and keeps its layers |

The reports also name each slot's source, so a client adopts the forwarder's slots, and the resume moves no tile.

| Run | Violations of checks 9, 10, 12 | Smooth | Timely downshifts | Main tile, kbps |
|---|---|---|---|---|
| Real processes before, four shared cores | 141, 61, 1 | 28% | 53% | 770 |
| Real processes after | 0, 0, 0 | 100% | 100% | 945 |
| Simulator after, six unused seeds from 5550001 | 4, 1, 0 in all | 98.6 to 99.7% | 99.1 to 100% | |
| The same without the outage | 0, 0, 0 | 99.6 to 100% | 100% | |

The three parts were built together, and not measured separately. The simulator first failed with 612 violations, because a killed gateway's streams stayed open there.

Each of the remaining violations that was read, four of five, is on the main tile of the speaker, after somebody else's turn of 20 to 230 ms. The checker expects that member as the previous speaker, although no server detects so short a turn. With a gateway, the load generator takes it from the schedule, which a page cannot. The checker was left as it is.

Paging, pins and the changes of other members' sources still wait for a gateway.

**Tests.** `TestTilesFollowSpeakersAndLinksWithoutAnyGateway`, `gateway_outage.test.js` with Chromium, `slot_status.test.js`.
