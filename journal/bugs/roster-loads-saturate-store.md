# roster-loads-saturate-store

**Found by** the model testers `review` and `connectors`.

**How it showed.** After the crash of a gateway with 2,000 meetings and stored chat, no join succeeded for 45 s.

**Cause.** Up to 512 whole rosters were read inside one write, in etcd's single apply loop. The request timed out, was not cancelled, and was repeated.

**Fix.** The write only raises the barrier and reads the roster's version. The records are then read outside Raft at that revision, in pages, 32 rosters at a time. A new meeting needs no second request.

**Cost.** One more round trip for each roster that exists.

**Test.** `TestTakeoverBoundsTheBytesInFlight`: 8.4 MB were in flight without the fix.
