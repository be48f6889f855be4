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

## Result

Twelve classes with a new speaker every 6 s, and all three gateways killed for 30 s: real processes on four shared cores, one run. Before, no switch of the outage took effect. Now 99% of all switches render within 768 ms, and 99.97% of the audio is timely.

## Open

That run still breaks checks 9 and 10, with 151 and 61 violations. A layout can want a thumbnail that no slot carries, and a tile that the link suspends is not announced, so the checker counts it at its base layer. A publisher gets no `layer_demand` either, so a new speaker stays at 180p. It could raise its own layers while it speaks and has no gateway; that was not tried.
