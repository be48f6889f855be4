# checker-blames-wrong-viewer

**Found by** a model tester, with small simulated scenarios.

**How it showed.** A viewer got `late_first_picture` while no camera was on. Wired viewers failed check 10 because a publisher's uplink lost packets.

**Cause.** The first picture's deadline ran without a source. A downshift requires every reference tile to render, also one that nobody receives.

**Fix.** The deadline and `join_to_first_frame` pause while no main tile is due. Thumbnails keep the unpaused deadline: a second model tester found that the first version hid their freezes.

**Check 10 is still open, after a failed attempt.** It skipped a gap that no session rendered after a loss on the source's uplink. That tester judged it less strict than the acceptance check, because one loss excused a gap of any length, also one that the forwarder prolongs. It was undone.

**Cost.** None.

**Test.** `TestFirstPictureDeadlinePausesWithoutSource`, `TestPausedFirstPictureDeadlineHidesNoThumbnailFreeze`. The open part: `TestDownshiftIsJudgedOutsideGapsOfTheSourceUplink`.
