# zone-loss-counts-members-without-media

**Found by** the model tester `tester-failover`.

**How it showed.** With two of four members without media, a lost zone froze the others for 4 s instead of 2 s. The fix of wrong-report-splits-class had caused it.

**Cause.** The majority of silence reports was taken of all members.

**Fix.** Forwarders report the members without media, and the leader omits them.

**Cost.** One pass over a meeting's transports per load report. Not measured.

**Test.** `TestMembersWithoutMediaDoNotCountTowardTheMajority`.
