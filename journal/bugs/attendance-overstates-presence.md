# attendance-overstates-presence

**Found by** the model tester `lessons`.

**How it showed.** After a silent loss of the connection, `left_at` was 25 to 35 s later instead of 15 s.

**Cause.** The member timeout starts only when a ping has failed.

**Fix.** The socket reports how long the client had been silent, also across a proxy stream, and the event of the expiry is dated back by that time. The member expires no earlier than before, so a slow client keeps its full time to resume.

**Test.** `TestAttendanceEndsOneTimeoutAfterClientWasLastHeard`, `TestOwnerLearnsSilenceOfLostClient`.
