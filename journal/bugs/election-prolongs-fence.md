# election-prolongs-fence

**Found by** the model tester `tester-core`.

**How it showed.** With most witnesses lost and an election 45 s later, a fenced forwarder stayed assigned for 107 s.

**Cause.** Each leader counted the permit's 60 s from its own first snapshot.

**Fix.** Every global controller records, on its own clock, when a fence was replicated to it. That time follows the commit, and so the read behind every permit. The script now measures 60.9 s. A leader whose process started after the fence counts from its start, because no clock of an earlier process can be trusted.

**Cost.** One map entry per fence.

**Test.** `TestElectionDoesNotProlongAFenceWithoutWitnesses`, `TestStalledLeaderResignsAndItsSuccessorKeepsTheAgeOfAFence`.
