# drain-refuses-running-class

**Found by** the model tester `overflow`.

**How it showed.** 60 s after the drain of the only zone, a forwarder that was 14% full refused every join.

**Cause.** With no active forwarder, the search for the join level returned 0.

**Fix.** The level is then 1.

**Cost.** None known.

**Test.** `TestDrainOfLastForwarderKeepsJoinLevel`.
