# recordings-never-finish

**Found by** the model testers `reports` and `restore`.

**How it showed.** A recording stayed unfinished after a failover from an unresponsive primary, with 30 speakers and 80 ms to the database, or while the elected gateway alone was cut off from the database.

**Cause.** The recorder's timeout of 2 s was below the 3 s that a connection spends on each host. A registration took one round trip per participant. The finisher logged its errors and kept its lease, and 256 recordings shared one timeout.

**Fix.** The timeout is 6 s plus the connection timeouts of all hosts, and the registration runs beside the uploads. A registration has a constant number of round trips. The finisher resigns after a failure, counts it for an alert, and gives each recording its own timeout.

**Cost.** While one recording fails, the job changes its gateway every 10 s, and the search for unlisted recordings, which starts 30 s into a term, does not run.

**Test.** `TestFinisherWithoutDatabaseResigns`, `TestBacklogIsRegisteredInFewRoundTripsBehindAnUnresponsiveHost`.
