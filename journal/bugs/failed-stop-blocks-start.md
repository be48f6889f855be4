# failed-stop-blocks-start

**Found by** the model tester `overflow`.

**How it showed.** With one dead host, the zone stayed `stopping` and 370 of 370 new meetings were refused.

**Cause.** Only a `stopped` zone could start.

**Fix.** A `stopping` zone starts between two attempts. It does not start during one, which would stop new meetings.

**Cost.** A start waits for a running stop command.

**Test.** `TestFailedStopDoesNotBlockStart`.
