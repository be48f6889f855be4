# lenient-checks

**Found by** a model's review of the tests against the acceptance checks.

**How it showed.** A link test passed with a downshift of 6 s, and `random-overload` passed seeds with hundreds of freezes.

**Cause.** The link tests read only their criteria. `random-overload` ignored check 10, check 11 and faulted viewers beyond the reserve. Check 8 took a survivor at half of its extrapolated CPU time for full. Check 9 excused a freeze of any length after one queue drop, and every freeze during a control fault or a stall of any generator loop. The client's own subscription excused even a loaded forwarder.

**Fix.** The tests and `random-overload` require the whole verdict. A forwarder is full at 90%. A queue explains a freeze only if that ends within 2 s of it. A control fault explains only tiles that changed and viewers whose forwarder failed too, and a generator's stall only the sessions of that loop. The subscription is an indirect cause. The report counts the freezes that each cause explains.

**Unchanged.** The bench's Go tests still leave out check 9, because they share the CPU with other tests. `peak_forwarder_utilization` stays at 0.95, the documented limit of running meetings.

**Cost.** Many runs that lose more than the failover reserve now fail: see `rehoming-refused.md` and `overload-freezes.md`.

**Test.** New cases in `TestBaseLayerLossUnderLoadIsReported`, and two cases of check 8 that now expect a violation.
