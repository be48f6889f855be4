# checker-blames-wrong-viewer

**Found by** a model tester, with small simulated scenarios.

**How it showed.** A viewer got `late_first_picture` while no camera was on. Wired viewers failed check 10 because a publisher's uplink lost packets.

**Cause.** The first picture's deadline ran without a source. A downshift requires every reference tile to render, also one that nobody receives.

**Fix.** The deadline and `join_to_first_frame` pause while no main tile is due. Thumbnails keep the unpaused deadline: a second model tester found that the first version hid their freezes.

The generator now records each lost transmission of a camera's base-layer packet, and the first one that passes. Check 10 omits a picture only if, at the last moment for forwarding it, a packet that it depends on was missing and had been lost less than one round trip earlier. The rest of a gap is summed, and counts from 183 ms. So the time that a forwarder takes to request a repair is never omitted, nor are drops by the uplink's queue.

The check also charged the audio of a speaker whose link was down, so two tiles that fitted counted as too much. A model found that in `unstable-links.yaml`. It no longer does (`TestAudioOfSpeakerWithoutUplinkUsesNoCapacity`).

A model developer found two more false reports in an overloaded `school-hour.yaml`. The check charged the audio of a speaker who was never admitted (`TestAudioOfRefusedSpeakerUsesNoCapacity`). And a publisher displaced another tile from its first unanswered join on, although the store's log shows that it was admitted 10 s later (`TestUnansweredJoinBeforeRefusalListsPublisherOnlyIfCommitted`).

**Failed attempts.** The first version skipped a gap that no session rendered after a loss on the source's uplink. That tester judged it less strict than the acceptance check, because one loss excused a gap of any length, also one that the forwarder prolongs. It was undone.

The second counted a gap as rendered if the publisher's round trip was at least 400 ms, its uplink lost a packet in each second of the gap, and no viewer had the pictures. The model tester `t-media` found that every second has a loss at a rate of 3%, so a gap of any length that the forwarder causes for all viewers would pass. It was undone too.

Omitting all time until a picture actually got through was measured and not adopted, because the service decides when a repair is sent. It leaves 9 of 53 reports in 12 histories.

**Result.** The tester's scenario passes 40 of 40 seeds with or without the records, because publishers now send copies. With uplinks of 400 kbps and 4% loss, 30 seeds had 230 late downshifts before and have 138 now. In the two of those that were examined, the layers fit within 1 s and repairs are slower than one round trip: that is distant-uplink-loss.md.

**Review.** The model tester `t3-lessons` found no way for the omission to hide a forwarder's fault. It noted that the acceptance check has no such exception, and that the omitted time has no limit.

**Omission removed.** For that reason check 10 omits no picture any more. The records only label such a late downshift in the report.

**Cost.** Earlier binaries cannot read the new records.

**Test.** `TestGapOfTheSourceUplinkExcusesNoDownshift`, `TestUplinkRecordsAgreeWithReceivedPictures`, `TestFirstPictureDeadlinePausesWithoutSource`, `TestPausedFirstPictureDeadlineHidesNoThumbnailFreeze`.
