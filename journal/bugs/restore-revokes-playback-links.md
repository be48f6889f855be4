# No page said that a restore revokes playback links

**Found by** the model tester `operator-8`.

**How it showed.** After a restore with restarted gateways, a playback link from before the backup got 403. The manual and the command named only API and meeting tokens.

**Cause.** A playback link is revocable like a meeting token, so the same cutoff covers it.

**Change.** The behaviour stays. The manual, `restore --help` and the command's output now name the links. One gateway that keeps running preserves them.

**Why it stays.** If every copy of a later revocation may be lost, a valid link cannot be told from a revoked one, and an exemption would play a class's recording to the holder of a leaked link. A log of revocations in the storage could tell them apart. But a token's ID does not show its kind, so every revocation would then need the storage. That was not built.

**Test.** `TestRestoreDoesNotReviveMeetingToken` covers `CheckMeetingToken`, which the playback calls.
