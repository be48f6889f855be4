# No node was failed over after a rollback

**Found by:** the model tester `operator`.

**Symptom:** After a rollback to the first version, a killed gateway and forwarder stayed `active`.

**Cause:** That version decodes every stored committee as a node record, and failed on each read of the membership.

**Fix:** A committee record is now also a valid node record without a zone, which that version ignores. A new leader rewrites the committees of the second release.

**Attempts:** Another key prefix was rejected on paper: a leader of the second release would not have seen the committees, and would have ended leases too early.

**Cost:** 2 bytes per committee, and one read at the start of a term.

**Test:** `TestFirstVersionCanDecodeStoredCommittees`.
