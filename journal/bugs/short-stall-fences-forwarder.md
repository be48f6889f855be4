# short-stall-fences-forwarder

**Found by** the model tester `tester-core`.

**How it showed.** A stall of 260 ms fenced a forwarder in 10 of 36 tries.

**Cause.** The timeout of 320 ms counts from the last renewal, up to 100 ms before the stall.

**Fix.** The timeout is the whole lease. The script then had no fence in 18 stalls.

**Cost.** Slower failovers. In 200 simulated crashes, new assignments took 354 to 500 ms, p50 433 ms, instead of 314 to 428 ms, p50 371 ms. It also delayed new owners; see late-gateway-takeover.md. The freezes of real processes were not measured again.

**Test.** `TestStallOfUnder300MillisecondsFencesNothing`. `TestSilentNodeBecomesLateThenOverdueInProportionToItsLease` expects a forwarder to be overdue at 400 ms and not at 399 ms, and a gateway at 1,280 ms.
