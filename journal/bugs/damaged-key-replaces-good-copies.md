# One flipped bit in a key replaced both good databases

**Found by:** the model tester `tester-store`.

**Symptom:** After a bit flipped in a revocation's key on the member with the highest log, all three members lost the revocation. `backup` accepted such a database too.

**Cause:** The checksum of a record covers no key, no text value and no record of an earlier release.

**Fix:** Members with one history store identical bytes for a revision. A start and a backup now compare each revision of their copy with the other members, through `ReadChecksums`. If two contradict it and none agrees, the source counts as damaged. If only one does, nothing is replaced, and the error names the key.

**Attempts:** A checksum over the key was rejected, because it would not cover stored data. A revision that no second database holds is still not compared: that of an offline backup, and one that the others have only in their logs. `TestFlippedBitWithoutSecondDatabaseIsDetected` shows both as expected failures. Members of earlier releases take no part.

**Cost:** One more pass over the copy, and one lookup per revision on each other member; not measured. A difference that no third copy decides keeps the member from starting, also if the source was the intact one.

**Test:** `TestFlippedBitWithHighestLogReplacesNoCopy`, `TestBackupOmitsFlippedBit`, `TestDifferenceWithoutThirdCopyReplacesNoCopy`.
