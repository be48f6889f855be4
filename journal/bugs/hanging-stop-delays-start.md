# hanging-stop-delays-start

- **Found by** a model that read the overflow code.
- **Symptom:** meetings were refused for up to `command_timeout` while the only spare zone's `stop_command` hung.
- **Cause:** a start waited for the running command, and nothing interrupted it.
- **Fix:** demand that no other zone can meet cancels a stop that has run for 5 s. The start follows once the command has ended.
- **Cost:** `start_command` may meet a partly stopped zone, as it does after a failed stop.
- **Tests:** `TestDemandInterruptsHangingStopCommand`, `TestOnlyUnmetDemandCancelsStopAfterGracePeriod`.
