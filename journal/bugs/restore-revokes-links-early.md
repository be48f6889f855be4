# restore-revokes-links-early

**Found by** the model tester `clients-6`.

**How it showed.** One gateway kept running through a restore, and stalled for 3 s. The restarted ones ended 12 of 30 sessions with `invalid_token`, although that gateway then kept all earlier meeting tokens valid.

**Cause.** The restore's cutoff applied at once, before a gateway with a complete copy could replace it.

**Fix.** Until the restore's hold ends, a token that only the unreplaced cutoff refuses gets `unavailable`. Joins wait for that hold anyway.

**Cost.** One more watch per gateway. If every gateway has restarted, earlier tokens get their final refusal only after `lease.outage_duration`.

**Test.** `TestCutoffOfRestoreIsFinalOnlyAfterItsHold`.
