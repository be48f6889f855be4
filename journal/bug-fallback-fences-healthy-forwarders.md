# fallback-fences-healthy-forwarders

**Found by** the model tester `t-last`, as a regression of the fix of minority-move-strands-teacher.

**How it showed.** One student did not reach the class's zone, and the relay port was blocked between zones. Four forwarders were fenced in 62 s, with freezes of 0.3 to 0.7 s in unrelated classes. The student had no video.

**Cause.** The fallback's failed relay gets the primary fenced. The successor keeps that fallback, whose second failed relay gets it fenced too. A new fallback repeated this 15 s later, without limit.

**Partial fix.** A meeting's fallbacks are at least 30 s apart, doubling up to 10 minutes, which permits eight in 45 minutes. A new leader restarts the backoff.

Ignoring a fallback's failed relays was rejected: a teacher on the fallback would then stay cut off from the class by a fault that one fence repairs.

**Cost.** A fallback that is lost within the backoff is replaced only at its end.

**Open.** Each fallback still costs two fences, and the tester's script still counts four in 62 s (one run). `TestBlockedRelaysToAFallbackZoneFenceAtMostOneForwarder` is expected to fail.

**Test.** `TestRepeatedlyFencedFallbackIsReplacedWithExponentialBackoff`.
