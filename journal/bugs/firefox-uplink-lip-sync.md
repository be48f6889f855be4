# firefox-uplink-lip-sync (open)

**Found by** a model tester, with a tone and a gray level that change each second.

**How it shows.** When Firefox's uplink falls to 300 kbps, video is up to 4 s later than the audio, for about 8 s. The tester's bound is 3 seconds with an offset above 500 ms.

**Cause.** Firefox's statistics show two phases:

1. For 5 s it sends 500 to 900 kbps, nearly all of it retransmissions of the two upper encodings. Its pacer prefers them to new pictures, so the base encoding sends nothing for 1.5 s and then has a backlog of 3 s.
2. The viewer's Chromium gets those late pictures, and in half of the runs keeps a delay of 1.5 to 2.5 s after the backlog has gone.

The first guess was that the forwarder's NACKs, one per 50 ms, cause the retransmissions. They cause only a part: after two NACKs in all, Firefox repeated about 70 kB. The probable source is libwebrtc's early loss detection, which repeats each packet that transport-wide feedback reports as lost. That is from memory of `RtpVideoSender::OnPacketFeedbackVector`, and not checked in Firefox's source.

**Attempts.** One run each, with 14 s under the limit, on four cores of a 32-vCPU VM with a load average of about 40. None was kept: none reaches the bound, and the last two would withhold repairs after every short burst of loss.

| Change | Longest freeze | Largest offset | Unsynchronized seconds |
|---|---|---|---|
| None | 6.3 s | 3.1 s | 7 |
| The client deactivates the upper encodings for 3 s once retransmissions exceed 40% of its bytes. Their queued packets are still sent | 5.1 s | 3.2 s | 12 |
| No NACK for 500 ms after 24 packets were missing at once | 4.9 s | 4.6 s | 8 |
| The same, and no keyframe request | 5.0 s | 2.9 s | 11 |
| No NACK for 500 ms after 12 missing packets, and for 4 s for the upper encodings | 3.8 s | 2.1 s | 11 |
| The same, and no keyframe request | 3.8 s | 1.5 s | 6 |

An earlier attempt without any NACK for the upper encodings had freezes of 2.4 and 3.5 s and 9 and 12 unsynchronized seconds, at a load average of about 100.

**Next idea.** During such a collapse, leave the lost packets out of the transport-wide feedback, so that only the delay lowers Firefox's estimate. For the second phase, lower the maximum of the playout delay extension from 10 s to about 1 s.

**State at 3360fe69.** When Firefox's uplink falls to 300 kbps, its video is up to 4 s late for about 8 s.
