# refill-erases-later-session

**Open. Found by** the model that fixed [erasure-follows-gateway-clocks](erasure-follows-gateway-clocks.md), of which it is the remainder. A test of the tables shows it; it was not run on real processes.

**How it shows.** An erased participant joins again at a gateway with a slow clock, within that clock's offset. The database then goes back before both. If the refill inserts that session's shard before the erasure, the attendance loses the session, without a gap.

**Cause.** Versions decide only for insertions after the erasure. Its deletion of existing rows compares times, because an ended session has no version.

**Not tried.** Storing each row's version, or refilling the global outbox before the shards'.

**Test.** `TestRefilledErasureKeepsLaterSessionOfSlowClock`, expected to fail.
