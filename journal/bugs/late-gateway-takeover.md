# late-gateway-takeover

**Found by** a model review.

**How it showed.** In 200 simulated crashes, a meeting had a new owner after 1.54 to 1.70 s, p50 1.63 s. The promise is 1.6 s.

**Cause.** The fix of short-stall-fences-forwarder made every node overdue only at the end of its lease, so the fence's commit no longer overlapped it.

**Fix.** A gateway is again overdue after 80% of its lease, but never sooner than a forwarder. The same seeds take 1.52 to 1.64 s, p50 1.58 s. Safety does not depend on this timeout.

**Cost.** A gateway that stalls for 1.2 to 1.5 s is fenced, as in the releases.

**Test.** `TestCrashedGatewayIsReplacedWhenItsLeaseExpires`, `TestSilentNodeBecomesLateThenOverdueInProportionToItsLease`.
