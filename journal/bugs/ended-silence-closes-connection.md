# ended-silence-closes-connection

**Found by** the model tester `t-failover`, by reading.

**How it showed.** In a unit test, an owner in a cut-off zone closed the connection of a client whose silence had ended.

**Cause.** A connection's report of silence never expired.

**Fix.** The owner closes a connection only while its report counts toward the silent majority.

**Cost.** None known.

**Test.** `TestOwnerInCutOffZoneKeepsAClientWhoseSilenceHasEnded`.
