# expired-device-replaces-active

**Found by** the model tester `clients`.

**How it showed.** A waking laptop evicted the student's phone, or undid a removal, and sent its camera.

**Cause.** An automatic rejoin was an ordinary new session.

**Fix.** It is refused if the participant joined or was removed after its `roster_version`. After a restore, which renumbers versions, only a connected session counts as later. A deleted meeting has no record to refuse it with.

**Cost.** Not measured.

**Test.** `TestRejoinDisplacesNoLaterSession`, `TestRejoinUndoesNoRemoval`, `web/test/rejoin.test.js`.
