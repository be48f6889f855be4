# mass-offers-collapse-gateways

**Found by** a run of `forwarder-crash-20k.yaml`.

**How it showed.** 14,700 offers made connected members reconnect, and 87,807 resumes had no answer.

**Cause.** Every connection parsed its offer at once, so heartbeats waited behind thousands of runnable goroutines. An owner also took the time that it spent on a relayed batch for silence of its peer.

**Fix.** At most one offer per core is parsed at a time. Each handled frame counts as a heartbeat.

**Cost.** `BenchmarkMassOffers` with 15,000 members, everything on 4 shared vCPUs, one run each: 12,588 heartbeat timeouts in 12.1 s before, and none in 14.0 s after. The original scenario was not repeated.

**Test.** `TestOffersWaitForAParseSlotAndSmallMessagesDoNot`, `TestTimeSpentOnABatchIsNoSilenceOfThePeer`.
