# empty-committee-stops-media

**Found by** the model tester `tester-core`.

**How it showed.** Forwarders with leases from witnesses stopped when a partition of the global controllers ended.

**Cause.** The isolated leader had stored an empty committee.

**Fix.** A committee shrinks only after forwarders have been polling for 5 s.

**Cost.** Not measured.

**Test.** `TestIsolatedLeaderKeepsTheCommittee`.
