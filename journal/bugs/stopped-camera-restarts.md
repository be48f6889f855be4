# stopped-camera-restarts

**Found by** the model tester `clients`.

**How it showed.** A camera and microphone that the teacher stopped during an outage came on after the rejoin or a reload.

**Cause.** The client restored its sources from memory, and the roster could not tell that from a click.

**Fix.** The roster dates each stop, also for an absent member. A rejoin and a `change` name the roster version that the client saw, and cannot undo a later stop or `lower_hand`. For a released client's rejoin, the version of its last request is used. Storing an ended session's last sources was rejected: a reload turns them off itself, so they do not show who did.

**Cost.** Up to five versions in a record. An empty meeting with an unseen stop is kept for 10 minutes. Time not measured.

**Test.** `TestRejoinKeepsStoppedSourcesOff`, `TestChangeCannotUndoUnseenModeration`, `web/test/rejoin.test.js`.
