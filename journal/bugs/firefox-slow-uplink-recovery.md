# firefox-slow-uplink-recovery (open)

**Found by** the measurements of [uplink recovery](../uplink-recovery.md).

**How it shows.** Firefox needs about 27 s for 720p after a limit of its uplink ends.

**Cause.** It reports no estimate, and the client cannot make it probe.

**Attempts.** That entry describes a trigger which missed 5 s in a third of the rounds, and degraded the video under the limit. A second attempt put it into the client, and only while the base layer alone was sent: 1.2 s at 40 kbps, then 1.25 s with all encodings. It was not kept, because a lasting limit of 300 kbps became much worse:

| Client | Rounds | 720p after | Pictures per second under the limit | Frozen under the limit |
|---|---|---|---|---|
| In use | 3 | 24.7 to 25.3 s | 11 to 12 | 0.3 of 20 s |
| With the trigger | 10 | 2.0 to 24.8 s, in 5 rounds over 5 s | 4 to 8 | 14.5 of 70 s |

A third attempt used the probes that each new connection starts with. A script made a planned move to a new connection every 4 s while the limit lasted. It meets the 5 s, but was not kept: a lasting limit then freezes the video, and costs a handshake and keyframes for all of that member's tiles every 4 s.

| Client | Rounds | 720p after | Pictures per second under the limit | Frozen under the limit |
|---|---|---|---|---|
| In use | 1 | 27.0 s | 11.5 | 0 of 14 s |
| With the moves | 3 | 3.2 to 4.3 s | 9.5 to 10.7 | 2.6 of 40 s |

**Test.** `web/test/network/firefox_uplink.test.js`, marked as expected to fail.

**State at 3360fe69.** After a limit of its uplink ends, Firefox needs about 27 s to return to 720p.
