# firefox-slow-uplink-recovery (open)

**Found by** the measurements of [uplink recovery](uplink-recovery.md).

**How it shows.** Firefox needs about 27 s for 720p after a limit of its uplink ends.

**Cause.** It reports no estimate, and the client cannot make it probe.

**Attempts.** That entry describes a trigger which missed 5 s in a third of the rounds, and degraded the video under the limit. No new attempt was made.

**Test.** `web/test/network/firefox_uplink.test.js`, marked as expected to fail.
