# After a gap, an erasure dropped a later session

**Found by** the model tester `operator-10`.

**How it showed.** A participant was erased, and joined again later. A failover with a `history_gap` lost that join. The session and its acknowledged leave then reached neither the attendance nor the webhook, unlike those of other members.

**Cause.** A session without a row counted as erased if its participant had any tombstone.

**Fix.** The tombstone must reach the session's start. Its time is at least that of every session that it has deleted, whichever clock gave that.

**Limit.** An erasure by b5090c41 has only the command's time, so [it needs another rule](upgrade-records-erased-session.md).

**Cost.** None.

**Test.** `TestErasureSparesLaterSessionWhoseJoinIsLost`.
