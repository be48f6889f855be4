# host-loss-shortens-gap

**Found by** the model tester `verify-recording-2`.

**How it showed.** A teacher's forwarder and the lesson's gateway stopped together, and the recorder had another forwarder. The recording lacked 1.8 s of speech, and had a gap of 13 ms after that, in 2 of 2 runs.

**Cause.** The recorder marked the time since the member's last frame when it got [`publisher_failover`](publisher-failover-is-unmarked.md). The teacher had resumed before the recorder, so the media had returned by then.

**Fix.** The recorder keeps each member's silences of 500 ms or more until the owner has answered a later check, and a failover marks them. The owner reports failovers before it answers a check. Three runs lacked 1,760 to 1,859 ms, and each marked 40 ms more.

**Cost.** A pause in that member's speech while the recorder had no gateway is marked too.

**Test.** `TestFailoverThatIsReportedAfterTheMediaHasReturnedHasItsDuration`.
