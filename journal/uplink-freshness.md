# An uplink packet names the transport that it is for

## Problem

A successor has its predecessor's SRTP key, but not its replay windows, and after a crash nobody has them ([the bug](bug-uplink-replay-after-adoption.md)). The first fix assumed that a page can neither read the browser's indexes nor mark its packets. The second half was a wrong guess.

## Options for RTP

| Option | Verdict |
|---|---|
| Extrapolate reported timestamps | Removed. It is an estimate, and was wrong in both directions |
| Hand the windows over | Not built. It is exact only if the predecessor answers, so a crash needs a second mechanism |
| New keys for publishers | Exact. In the simulator, two seeds of `forwarder-crash.yaml --scale 0.05` had a fault freeze of 525 and 598 ms at p99, against 459 and 498 ms, and a browser restarts at 180p |
| Start at the timestamp of a sender report that is proven fresh | Not built. It costs a round trip, and a report extrapolates the audio clock through a mute in which that clock stands still |
| New uplink SSRCs | Not built. They need new media sections at each adoption, and a message that names them |
| **New payload types** | Chosen |

An answer selects the payload types that the offerer sends, the page writes the answer of an adoption itself, and SRTP authenticates the header. So each packet is acceptable to exactly one session, whatever the timing. No state passes between forwarders, and a move and a crash are the same case.

In a trial, Chromium and Firefox each accepted 19 consecutive changes of the payload types of Opus, VP9 and RTX. That uses up 35 to 63 and 96 to 127, so the 20th move of a connection is a new connection. A client without uplink streams has no limit. Further codecs will lower the number.

The change also removed the reports of indexes and clocks, and the timing rules that told a predecessor's audio repairs from live audio: a repair has the old payload type.

## RTCP

RTCP has no payload type that a page can select. But a packet that names one of the successor's SSRCs was sent after the adoption began, and so was each higher index of its sender. A viewer's first feedback is such a packet. A sender report names only its own SSRC, so the successor sends a receiver reference time (RFC 3611), which Chromium and Firefox answer with a DLRR block beside their next report.

## Cost

