# recording-restarts-without-teacher

**Found by** the model tester `reports`.

**How it showed.** A teacher recorded everyone and left last. A student who joined alone 30 s later was recorded, and that recording was published.

**Cause.** `updateRecording` cleared only the start time at the last departure. The status and scope stayed for as long as anything else kept the lesson.

**Fix.** The last departure clears the recording. Only under `policy.record` does the next join start another, with the narrower of the two scopes, and paused if it was paused.

**Rejected and wrong guesses.** Clearing it under a policy too would leave a scheduled recording off after a teacher's short disconnection, because a policy's action applies once.

**Cost.** Without a policy, a teacher whose whole class has expired must start again.

**Test.** `TestOnlyThePolicyRecordsAfterTheLastDeparture`. `TestLastDepartureEndsTheRecordingAndKeepsNoLessonState` asserted the restart, and now asserts its absence.
