# paused-leader-stops-busy-zone

- **Found by** the model tester `forwarder`.
- **Symptom:** the leader got SIGSTOP during a slow `stop_command`. The next leader restarted the zone, and the old command then stopped it with 100 members.
- **Cause:** the watchdog acted only at its parent's exit or at `command_timeout`.
- **Fix:** the parent sends a heartbeat every 100 ms, and the watchdog kills the command after 3 s without one. A new leader waits that long before it starts a zone that was stopping.
- **Cost:** a leader that stalls for 3 s repeats its command. Work that a command has handed to a remote host continues.
- **Test:** `TestCommandEndsWithPausedLeader`.
