# A damaged format version stopped a cluster that reported ready

**Found by:** the model tester `tester-store`.

**Symptom:** After a bit flipped in the first byte of a schedule, no term started and no join succeeded. Every `/readyz` was 200.

**Cause:** `VerifyValue` took every value with another first byte for text. A leader repeated a failing start without end, and readiness did not depend on it.

**Fix:** The checksum's tag identifies a record, and copies are compared (`damaged-key-replaces-good-copies.md`). A leader whose term does not start fails `/readyz`, and resigns after 20 attempts. If it could not decode the records, it stays unready until it restarts or starts a term.

**Attempts:** Resigning at the first failure was rejected: if no replica can start, constant transfers would interrupt the rosters' writes.

**Cost:** None expected; not measured.

**Test:** `TestLeaderWhoseTermCannotStartResignsAndIsNotReady`, `TestFlippedBitWithHighestLogReplacesNoCopy/format_version`.
