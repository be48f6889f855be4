# fallback-fences-healthy-forwarders

**Found by** the model tester `t-last`, as a regression of the fix of minority-move-strands-teacher.

**How it showed.** One student did not reach the class's zone, and the relay port was blocked between zones. Four forwarders were fenced in 62 s, with freezes of 0.3 to 0.7 s in unrelated classes. The student had no video.

**Cause.** The fallback's failed relay gets the primary fenced. The successor keeps that fallback, whose second failed relay gets it fenced too. A new fallback repeated this 15 s later, without limit.

**Fix.** Neither end complains about a fallback's relay. After 5 s of failure its load report says so, and the leader withdraws the fallback by a planned move. The next one is in a zone, or else on a forwarder, that has not failed. Fallbacks are at least 30 s apart, doubling up to 10 minutes.

No fallback works with a primary whose own relay port is blocked, so both ends probe their witnesses. A primary is still fenced if it reaches none, although one is in its zone and a fallback reaches one. The load report has one new field, and a lease request two new values, which earlier releases ignore.

Real processes, one run each:

| Relay port blocked | Fences before | After | The member's video |
|---|---|---|---|
| Between all zones, for 62 s | 3 | 0 | None |
| Between all forwarders | Not run | 0 | None |
| At the primary | Not run | The primary | 5.2 s after the fallback was added |
| Between the primary and a working fallback | The primary | 0 | Returns after 6.4 s instead of 4.0 s |

**Failed attempts.** The backoff alone left four fences in 62 s. Only ignoring the relay would leave a teacher on the fallback cut off from the class.

**Cost.** The last row, and longer within the backoff. If no other forwarder has a working relay, the member has no media, where a fence sometimes moved the whole class to one that the member reached. Each end sends up to 24 probes a second.

**Test.** `TestBlockedFallbackRelayIsReportedWithoutAComplaint`, `TestFallbackWithFailedRelayIsWithdrawn`, `TestOnlyAnIsolatedPrimaryIsFencedForAFallbackRelay` and the others in their files. They replace an expected failure that gave the leader the complaints that forwarders no longer send.
