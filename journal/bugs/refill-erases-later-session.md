# refill-erases-later-session

**Found by** the model that fixed [erasure-follows-gateway-clocks](erasure-follows-gateway-clocks.md), of which it is the remainder. A test of the tables shows it; it was not run on real processes.

**How it shows.** An erased participant joins again at a gateway with a slow clock, within that clock's offset. The database then goes back before both. If the refill inserts that session's shard before the erasure, the attendance loses the session, without a gap.

**Cause.** Versions decide only for insertions after the erasure. Its deletion of existing rows compares times, because an ended session has no version.

**Fix.** Open and ended sessions store the version of their join; the leave's would keep an erased session that ends later. The erasure keeps the sessions, captions, audit events and webhook events whose version and revision are both above its own, and a queued leave only with its session. Without a version, or if a restore has made the two disagree, the time decides as before.

**Rejected, by reading.** Refilling the global outbox first. A shard whose own cursor has not gone back would not notice the refill.

**Cost.** SQL migration 011 adds 8 bytes per session. A leave reads its open row once more, and is inserted without `COPY` unless its batch has the join. The effect on throughput was not measured.

**Tests.** `TestRefilledErasureKeepsLaterSessionOfSlowClock`, `TestRefilledErasureDeletesExactlyTheEarlierRows`.
