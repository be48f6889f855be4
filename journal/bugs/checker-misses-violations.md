# checker-misses-violations

**Found by** a model developer, by comparing the checks with their definitions.

**How it showed.** Publishers sent every packet twice on clean uplinks, and check 6 passed. Viewers were frozen for 87% of the time on a shared link, and check 9 passed.

**Cause.** Check 6 had no record of what a publisher sends. Check 9 accepted one queue in the last 2 s of a freeze as the cause of all of it, so a probe that ends a long suspension could excuse that suspension.

**Fix.** Check 6 also bounds `clean_uplink_repair_share` at 1%. Probes are padding, as on downlinks. In check 9, a queue must occur in every 2 s of the freeze.

**Unchanged.** A link whose queue stays full explains a freeze, also if the forwarder fills it: promise 9 concerns server load. Check 10 and the smooth conditions report such runs. On 334e8e1, all 6 seeds of that scenario failed check 10.

**Test.** `TestReorderingAndDuplicatesAreReported/repair_is_1.1%_on_a_clean_uplink`, `TestQueueExplainsOnlyFreezesThatItAccompanies`.
