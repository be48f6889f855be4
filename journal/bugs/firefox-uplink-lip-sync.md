# firefox-uplink-lip-sync

**Found by** a model tester, with a tone and a gray level that change each second.

**How it showed.** When Firefox's uplink falls to 300 kbps, video is up to 4 s later than the audio, for about 8 s. The tester's bound is 3 seconds with an offset above 500 ms.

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

**Fix.** Every attempt above had left one of the two causes of retransmissions in place. When a simulcast sender loses most packets of 300 ms, in several gaps, the forwarder now does three things for 1 s: its transport-wide feedback lists only runs of received packets, it sends no NACK for the camera, and it sends a REMB of 85% of the received rate. The limit then rises by 8% every 500 ms.

Real processes and browsers on four cores of a loaded 32-vCPU VM. The last four rows are one run each, with 16 s under the limit instead of 25.

| Variant | Longest freeze | Largest offset | Unsynchronized seconds |
|---|---|---|---|
| All three, in three runs of the tester's script | 1.3, 1.5, 1.6 s | 1.2, 0.4, 0.9 s | 1, 0, 1 |
| Losses in the feedback | 3.8 s | 3.2 s | 15 |
| With NACKs | 2.9 s | 1.5 s | 13 |
| With NACKs for the base encoding only, and an earlier trigger | 2.1 s | 0.5 s | 2 |
| Without the REMB | 1.6 s | 0.7 s | 1 |

So Firefox does repeat what the feedback reports as lost. The REMB gained nothing on this link, whose queue the sender notices. It stays because a link without a queue would leave the sender no signal at all; that case was not run. The viewer's lasting delay went with the backlog.

**Costs.** A false detection costs a keyframe and some seconds of lower layers. In the unit test, ten minutes each of 20% random loss, and of outages of 0.1 to 2 s with 3% loss, cause none. Two short outages within 300 ms can. A successor does not know the limit, so it raises that of every adopted simulcast transport to the maximum.

**Why its first version (3da1686d) was removed.** Firefox reports no estimate of its uplink, so the page's indicator counts NACKs. Without them it can miss the collapse: `indicator.test.js` timed out in 2 of 7 runs, and "poor when sending" took 3.7 to 7.1 s in the others. After the removal it took 2.0 to 3.0 s in 5 of 5.

**The indicator.** Firefox pauses the upper encodings while its estimate is too low for them. So the client takes the base layer's rate as the estimate while only that one of several active encodings is sent. This needs no message from the forwarder, and lasts as long as the viewers get only 180p: "poor when sending" stays for about 15 s after the link has recovered, because Firefox raises its rate slowly. With both changes the tester's script measured a freeze of 1.7 s, an offset of 0.7 s and 1 unsynchronized second, in one run.

**Tests.** `uplink_overflow_test.go` in the forwarder's engine, and `quality_monitor.test.js` and `network/indicator.test.js` in `web/test`.
