# zone-order-stops-failover

**Found by** the model tester `tester-operator`.

**How it showed.** With the home zones in another order in its file, the zone controllers refused the leader.

**Cause.** The new comparison of lease settings used the list, not the set.

**Fix.** The list is sorted.

**Cost.** None.

**Test.** `TestSharedSettingsHaveTheSetOfHomeZonesButNotItsOrder`.
