# An uplink packet names the transport that it is for

## Problem

A successor has its predecessor's SRTP key, but not its replay windows, and after a crash nobody has them ([the bug](bugs/uplink-replay-after-adoption.md)). The first fix assumed that a page can neither read the browser's indexes nor mark its packets. The second half was a wrong guess.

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

A browser replaces its encoders when its payload types change. Real processes on an otherwise idle 32-vCPU AMD EPYC VM, 4 cores per lesson, no added delay, three alternating rounds of `web/tools/measure_rehoming.js`. The longest gap of a Chromium viewer in ms, as the median and the maximum of 12 to 45 faults:

| The page changes the payload types | Teacher | Kill | Drain |
|---|---|---|---|
| Never (before) | Chromium | 483, 600 | 117, 167 |
| | Firefox | 483, 533 | 117, 150 |
| **In the adoption's negotiation** | Chromium | 550, 667 | 200, 250 |
| | Firefox | 567, 617 | 217, 267 |
| In a second negotiation, at once | Chromium | 600, 650 | 233, 267 |
| In a second negotiation, when the path has changed | Chromium | 667, 750 | 217, 317 |
| In the adoption's negotiation, but only if it publishes | Chromium | 567, 650 | 192, 217 |
| | Firefox | 559, 600 | 217, 267 |

So a browser's camera is interrupted for 70 to 100 ms longer. In return, its viewer stayed at 720p after every kill. Before, it fell to the base layer after more than half of them; the cause was not traced.

The last rows were wrong guesses. A second negotiation was meant to overlap with the connectivity check, and a viewer's idle senders turned out to cost nothing. Their code is in the commits "Give each adopted transport its own uplink payload types" and "Start a late publisher without an ICE restart".

**Synthetic publishers do not show this cost**, because they have no encoder to replace. `forwarder-crash.yaml`, shortened to 32 s, at scale 0.4 on 16 cores of the same VM:

| Seed | Fault freeze p50, p99 before | After |
|---|---|---|
| 7101 | 394, 457 ms | 481, 481 ms |
| 7102 | 460, 496 ms | 428, 464 ms |
| 7103 | 424, 600 ms | 496, 538 ms |

No run broke a promise. All six missed `max_publisher_keyframes_per_10s`, with 20 for a limit of 12.

The next idea is to keep the payload types in a planned move, and hand the windows over there. That would save about 90 ms per drain, for a second mechanism.

## Independent check

A model that had not written the change wrote `web/test/network/uplink_replay.test.js`. It records the uplinks of Chromium, an imitation of Safari, Firefox and a viewer. After each drain or kill it sends samples to the successor, before and after the live packets. In 23 moves on a busy VM, the 20th with new keys, the successors counted at least as many rejections as replayed datagrams, and at most 5 more. No picture went backwards. Without the check of payload types, or that of RTCP, none of that type was rejected.

An earlier version also replayed the RTCP that had left on the old path after `adopt`, and once in 16 moves counted 242 rejections for 243 datagrams. Such a packet can already name the successor's SSRCs, which makes it the successor's own. That is the probable cause; 14 of those moves had tracing, and none repeated it.
