# short-stall-fences-forwarder

**Found by** the model tester `tester-core`.

**How it showed.** A stall of 260 ms fenced a forwarder in 10 of 36 tries.

**Cause.** The timeout of 320 ms counts from the last renewal, up to 100 ms before the stall.

**Fix.** The timeout is the whole lease. The script then had no fence in 18 stalls.

**Cost.** Slower failovers. In 200 simulated crashes, new assignments took 354 to 500 ms, p50 433 ms, instead of 314 to 428 ms, p50 371 ms. A gateway is reported after 1.6 s instead of 1.28 s. The freezes of real processes were not measured again.

**Test.** `TestStallOfUnder300MillisecondsFencesNothing`. `TestSilentNodeBecomesLateThenOverdueInProportionToItsLease` expects the new timeout.
