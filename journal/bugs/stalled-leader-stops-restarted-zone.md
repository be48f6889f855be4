# stalled-leader-stops-restarted-zone

- **Found by** the model tester `t-record`.
- **Symptom:** the leader's disk stalled during a slow `stop_command`. The next leader restarted the zone, and the old command stopped it again. It had forwarders only after 96 s.
- **Cause:** the command's watchdog followed the leader's process, not its leadership. The term ended 5.7 s after the stall, and the successor waits 3 s.
- **Fix:** a stop command starts only after a quorum read has confirmed the leader, and ends 3 s after the start of the last such read. Each heartbeat gives the watchdog the remaining time, so a pause after the stall does not extend it. In one run, the zone then had forwarders at the first check, after 6 s.
- **Failed attempt:** separate timeouts for the confirmation and the heartbeat. The successor had to wait for their sum, which two tests of the start's delay refused.
- **Cost:** up to 10 quorum reads per second during a stop. If they take over 1.45 s, the stop is killed and retried. Work that a command has handed to a remote host continues.
- **Tests:** `TestStalledDatabaseCancelsStopCommand`, `TestCommandRunsOnlyWhileLeadershipIsConfirmed`, `TestWatchdogEnforcesTheRemainingTimeOfAHeartbeat`.
