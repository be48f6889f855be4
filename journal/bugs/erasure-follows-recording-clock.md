# A gateway's clock selected the erased recordings

**Found by** the model tester `verify-recording-3`, from the limits of [the erasure by versions](erasure-follows-gateway-clocks.md).

**How it showed.** With a gateway 2 minutes ahead, a running recording outlived `history erase --delete-recordings` and was published. With one 30 s behind, a recording that started after the command was deleted. With one 2 minutes behind, a later session had no quality summary.

**Cause.** The gateway's times were compared with the cluster's time of the erasure.

**Fix.** The erasure of recordings has the outboxes' last versions too, and covers a recording whose first change is not above them. A quality summary is stored if a session that the erasure has left began by its time.

**Rejected.** A list of recording IDs: a repeated command cannot list the unfinished recordings, because the first one has deleted the participant's sessions.

**Limits.** The time still decides for a recording of b5090c41, and after a restore that has lowered the generation. A fast gateway's summary that was not stored yet can appear if the participant rejoins that lesson.

**Cost.** SQL migration 010, and one more wait for the outboxes per command.

**Test.** `TestErasureCoversExactlyTheEarlierRecordingsWhateverTheirClock`, `TestErasureKeepsQualityOfALaterSessionAtASlowGateway`.
