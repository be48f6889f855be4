# partition-records-pause

**Found by** the model tester `recording`.

**How it showed.** The recorder and its forwarder were cut off from the gateways, and the teacher paused. Everybody saw `paused`, but the next 4 to 6 s were stored and played.

**Cause.** Only the end of the recorder's session enforced a pause, and a recorder without a gateway kept storing.

**Fix.** The recorder sends `session_check` with its own time every 250 ms, and the owner repeats it while the session is in the roster. A segment leaves the recorder's memory only if it ends before a repeated time. At the session's end, the media since [the last one](late-pause-is-stored.md) is discarded.

**Rejected designs.** None was built. Cutting the index at the roster's time leaves the media in the storage, cannot cut within a cluster, and deletes real media after a takeover by a gateway with a slow clock. Heartbeats confirm nothing: a gateway that has lost the owner answers them for 2 s, and a delayed one looks new. Ending the session at the first lost WebSocket loses media at each restart of a gateway.

**Cost.** Four small messages per second and recording. Up to 60 s of media in memory while no gateway answers. An outage of all gateways for over 60 s loses its whole duration, as a marked gap; b5090c41 kept it.

**Test.** `TestMediaAfterTheLastConfirmationIsDiscardedIfTheSessionHasEnded`, `TestMediaDuringAnOutageOfTheGatewaysIsStoredOnceTheSessionIsConfirmed`, `TestRecordingAgreesWithTheRosterUnderRandomFaults`.
