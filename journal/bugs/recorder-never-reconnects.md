# recorder-never-reconnects

**Found by** the model tester `operator`.

**How it showed.** A recorder got its first 600 recordings while the database was down, and did not register them after it had returned with a round trip of 30 ms. One recording before the outage avoided that.

**Cause.** By the code, each upload had its own call, whose timeout of 2 s included the wait for the first check of the schema. Each got its turn too late to finish that check. The wait for one of 8 connections had the same form.

**Fix.** One transaction at a time registers up to 256 uploads, and its timeout starts with it. Uploads from the disk shared a link in the same way, so at most 64 run at once.

**Cost.** A registration waits for the previous transaction.

**Test.** `TestBacklogIsRegisteredInFewRoundTripsBehindAnUnresponsiveHost`.
