# platform-answers-differ

**Found by** the model tester `reports`.

**How it showed.** A recording lacked the name and metadata of `create`, and `participants`. `endWhenNoModeratorDelayInMinutes` was ignored. The recordings of a `meetingID` with a comma could not be listed, and one overlong ID failed a whole list.

**Cause.** `create` dropped those parameters, and accepted the separator of lists.

**Fix.** `create` writes the metadata through the outbox for all of the lesson's recordings. It outlives a deleted trial recording, and expires with the retention. `participants` comes from the attendance. The delay and the comma are refused.

**Rejected.** Applying the delay needs a timer in the roster that survives takeovers. Without the parameter, the lesson still ends at once.

**Cost.** One more commit for a `create` that permits recording, and a count for each listed recording. Not measured.

**Test.** `TestServeBigBlueButtonAPIOnRealCluster/ManageRecordings`, `TestLessonMetadataPrecedesItsRecordingsAndOutlivesADeletedOne`.
