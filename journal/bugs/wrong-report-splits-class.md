# wrong-report-splits-class

**Found by** a model review.

**How it showed.** By argument: in a zone partition, one `report_silence` put a class on two forwarders that do not relay.

**Cause.** One report was enough to abandon a forwarder.

**Fix.** More than half of the members on that zone's forwarders must report. For a majority that really has lost its media, see zone-partition-splits-class.md. A report through an earlier gateway still counts as a majority.

**Cost.** A class leaves a lost zone with its median report instead of its first.

**Test.** `TestMinorityOfSilenceReportsMovesNoMeeting`, `TestOnlyAMajorityOfSilentClientsReachesTheLeader`.
