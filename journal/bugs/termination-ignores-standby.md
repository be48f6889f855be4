# termination-ignores-standby

- **Found by** the model tester `forwarder`.
- **Symptom:** after SIGTERM, the last active forwarder waited 60 s although a drained one ran, and its members then failed over with a gap of 1.5 s.
- **Cause:** only failovers and refused re-homing could use a drained forwarder.
- **Fix:** a forwarder that cannot keep its meetings moves those that fit no active forwarder to a drained one with free capacity.
- **Cost:** those meetings move again when an active forwarder has capacity. Not measured.
- **Test:** `TestLastActiveForwarderTerminatesOntoStandby`.
