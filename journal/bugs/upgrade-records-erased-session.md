# After an upgrade, an erased session was recorded again

**Found by** a model's reading of the fix of [gap-drops-later-session-of-erased](gap-drops-later-session-of-erased.md), which caused it. Partly fixed.

**How it showed.** b5090c41 erased a member whose gateway's clock was 675 s ahead. The session ended after the upgrade, and returned to the attendance with its name. With equal clocks it did not.

**Cause.** A tombstone had to reach the session's start, but that of b5090c41 has only the command's time.

**Fix.** A tombstone without versions covers every session that has no row, as in b5090c41, because only an erasure can have removed that row. The time decides only while the database may lack joins: for a new cursor, and from a gap until the reconciliation. The same run on real processes now passes.

**Failed attempts.** The first version took only a tombstone without a row in `erasure_versions` for one of b5090c41. The real run still failed, because the upgrade inserts recent erasures again, with empty versions. Ignoring the time during a gap too is the rule of b5090c41, which dropped later sessions.

**Open.** If a gap or a new cursor occurs while that session is still open, it is recorded again. b5090c41 deleted its row and kept no versions, so it looks like a later session whose join the gap has lost.

**Cost.** One more index lookup for a leave without a row, if its participant has a tombstone; not measured.

**Tests.** `TestLegacyErasureCoversOpenSessionOfFastClock`. `TestLegacyErasureCoversOpenSessionOfFastClockAfterGap` is an expected failure.
