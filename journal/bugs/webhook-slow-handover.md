# webhook-slow-handover

**Found by** the model tester `t4-history`, by reading.

**How it showed.** On real processes with a backlog of 400 events, the sender's packets to the receiver were dropped. Another gateway delivered after 137 s, not the documented 30 s. With resets it took 53 s.

**Cause.** A sender resigns only after a body of one event has failed, and each halving waited for a timeout of 10 s and a backoff. The 30 s counted from the end of the first request, and a backoff of up to 30 s could span their end.

**Fix.** They count from the start of the first failed request, and end the backoff. Requests after the first 20 s have one event. The same runs took 36 s and 31 s: a request in progress keeps its 10 s.

**Cost.** If only large bodies time out, the sender needs about twice as many timeouts to find a size that passes.

**Test.** `TestSenderWhoseRequestsTimeOutResignsAfterSenderTimeout`, `TestBackoffEndsAtSenderTimeout`. Against needless handovers: `TestSenderKeepsHalvingIfOnlyLargeBodiesTimeOut`.
