# recovery-exceeds-stated-time

**Found by** the promise check.

**How it showed.** A paused zone took 8.6 s to fail over, and 7.8 to 8.2 s in 3 of 5 repetitions. Recovery after every process was killed had taken 28 s before d74d853 and 7f404ae.

**Cause.** A client left a working gateway that still waited for the new owner, tried one of the lost zone, and waited there for a doubled timeout of 4 s. After a whole outage, a joining browser's retry delay had grown to 9 s.

**Fix.** Both clients skip the owner's zone once after such a refusal, and a browser's delay ends at 3 s. With the same seed, four failovers took 5.2 to 5.4 s. The fifth took 8.9 s for a newcomer, which knows no zones and tried both lost gateways.

The 28 s did not recur, so its cause is still not established. Thirty recoveries took at most 5.1 s, except two of 7.9 and 10.0 s while three clusters shared four cores.

**Cost.** A waiting browser costs an overloaded gateway up to three times as many refusals (calculated).

**Test.** `TestResumeThatTheOwnerDoesNotAnswerSkipsItsZoneOnce`, `web/test/connection.test.js`, `web/test/outage_recovery.test.js`. The runs: `go test ./internal/promisecheck -args -seed 25201 -script kill:all,pause:zone`, with repeated steps.
