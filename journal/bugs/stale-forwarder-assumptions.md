# stale-forwarder-assumptions

**Found by** a model review.

**How it showed.** By argument: a reused witness name, unequal lease settings or a restore that gave up let a forwarder send after its declared expiry.

**Cause.** These were assumptions that nothing checked.

**Fix.** A committee stores the address of each witness, and only that address confirms. On Linux, a second process with the same name and address does not start. Zone controllers refuse a leader with other lease durations or home zones. A restored store waits until every earlier node has expired.

**Failed attempts.** Refusing the second registration would not help once the first machine is fenced but still running. The first comparison of settings depended on the zones' order.

**Cost.** With unequal settings there is no failover. A restore with a zone that can be neither reached nor fenced waits for the operator.

**Test.** `TestSecondMachineWithTheNameOfAWitnessConfirmsNoFence`, `TestSecondProcessWithTheSameNameAndAddressIsRefused`, `TestControllersRefuseALeaderWithOtherLeaseSettings`, `TestRestoreHoldOutlastsEveryLeaseOfTheEarlierGeneration`.
