# Every device publishes three layers

## Problem

Safari has no `scalabilityMode`, so it sent one layer of 500 kbps, three times a thumbnail's reservation. Chromebooks encode only K-SVC in hardware. Both facts come from the browsers' sources. All runs here use Chromium 156 with those features removed or simulated; no iPad or hardware encoder was available.

## Undeclared SSRCs

Given three VP9 encodings and no mode, libwebrtc sends one `L3T3_KEY` stream on the first, and offers RIDs without SSRCs. It stops sending the RID once that SSRC has had a receiver report.

| Option | Verdict |
|---|---|
| Learn by RID, and pass the SSRCs to a successor | Not built. A crash between the receiver report and the gateway's copy would leave a camera that nothing identifies |
| The page adds `a=ssrc-group:SIM` to its local description | Not built. The standard forbids that edit |
| **Learn by payload type** | Chosen. Only the camera can be undeclared, so each forwarder learns by itself. The RID serves only to refuse other encodings |

A successor's first keyframe request must wait for the first packet, which costs such a camera up to a round trip. True simulcast without SSRCs gets only its first encoding forwarded.

## Lower layers of K-SVC

The first plan omitted every lower frame with the Z bit. But full SVC sets Z on its top layer, so a sender that drops a layer would have frozen that layer's viewers. A log now counts as K-SVC only while a frame with Z is followed by another of its picture, and a cursor changes its selection only at the end of a picture. A viewer of the top layer gets 700 of the nominal 1,200 kbps. The price is a keyframe whenever the sender drops that layer. The default stream gains a few comparisons per packet. In 18 alternating runs of a small `BenchmarkLoop` on a loaded VM, the fastest took 3,228 ns per picture before and 3,272 ns after, and the slowest up to three times as long.

## CPU limits

libwebrtc keeps `qualityLimitationReason` at `cpu` until it has undone its own adaptation, so the client also requires a slow encoder in the same interval. Three browser tests at once on four cores set the limit off, and a camera stayed at 360p. Tests therefore hide the codecs' times from the page. The thresholds have not been tried on a slow device.

## A screen's sound

A fourth source would need a roster field, a route and a slot rule in every client. The page instead mixes the sound into the member's one audio source, which a mute already covers. It is therefore mono at 32 kbps, and the roster shows that member's microphone as on.
