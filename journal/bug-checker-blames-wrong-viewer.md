# checker-blames-wrong-viewer

**Found by** a model tester, with small simulated scenarios.

**How it showed.** A viewer got `late_first_picture` while no camera was on. Wired viewers failed check 10 because a publisher's uplink lost packets.

**Cause.** The first picture's deadline ran without a source. A downshift requires every reference tile to render, also one that nobody receives.

**Fix.** The deadline and `join_to_first_frame` pause while no main tile is due. Thumbnails keep the unpaused deadline: a second model tester found that the first version hid their freezes.

**Still open.** Check 10 blames a viewer for a gap that its publisher's uplink caused. Histories count losses per second, so they cannot show which picture a loss hit.

The check also charged the audio of a speaker whose link was down, so two tiles that fitted counted as too much. A model found that in `unstable-links.yaml`. It no longer does (`TestAudioOfSpeakerWithoutUplinkUsesNoCapacity`).

**Failed attempts.** The first version skipped a gap that no session rendered after a loss on the source's uplink. That tester judged it less strict than the acceptance check, because one loss excused a gap of any length, also one that the forwarder prolongs. It was undone.

The second counted a gap as rendered if the publisher's round trip was at least 400 ms, its uplink lost a packet in each second of the gap, and no viewer had the pictures. The model tester `t-media` found that every second has a loss at a rate of 3%, so a gap of any length that the forwarder causes for all viewers would pass. It was undone too.

**Cost.** False reports remain: six histories of the tester's scenario on 476af7e had 23 violations without the second attempt, and 1 with it.

**Test.** `TestFirstPictureDeadlinePausesWithoutSource`, `TestPausedFirstPictureDeadlineHidesNoThumbnailFreeze`. In `TestDownshiftIsJudgedOutsideGapsOfTheSourceUplink`, the case of an uplink that loses every packet is expected to fail. It replaces a case in which one lost packet excused 3 s. That case now requires a violation, and fails with the second attempt.
