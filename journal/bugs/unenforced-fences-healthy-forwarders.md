# unenforced-fences-healthy-forwarders

**Found by** the model tester `tester-failover`.

**How it showed.** One zone's three gateways lost all forwarders, and teachers lowered hands. Two healthy forwarders were fenced, and classes froze for 8 to 12 s. The fix of mute-unenforced-without-bound had caused it.

**Cause.** Every moderation counted as a mute. One demotion per zone in 10 s left faulty owners in place beyond the 5 s after which their forwarder is fenced.

**Fix.** Only an action that can end a source or a session is reported as unenforced. While one is, demotions have no rate limit. A new owner still assumes a pending mute, because the store does not record which were confirmed.

**Cost.** None measured. A takeover while no gateway reaches any forwarder still fences a healthy one, which is a cost of [the bound on mutes](mute-unenforced-without-bound.md).

**Test.** `TestOnlyARestrictionOfMediaIsReportedAsUnenforced`, `TestPendingMuteDemotesEveryFaultyGatewayOfAZone`.
