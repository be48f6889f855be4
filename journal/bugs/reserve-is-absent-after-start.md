# reserve-is-absent-after-start

**Found by** the model tester `core-6`.

**How it showed.** A member whose disk filled within 30 to 60 s of its start could not restart.

**Cause.** Every start releases the reserve, and only the periodic maintenance created it again.

**Fix.** A member holds its reserve as soon as it serves. Only the start that bootstraps an empty store leaves that to the maintenance, which spares short-lived clusters 160 MB per member.

**Test.** `TestMemberHasReserveOnceItHasStarted`.
