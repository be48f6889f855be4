# checker-blames-wrong-viewer

**Found by** a model tester, with small simulated scenarios.

**How it showed.** A viewer got `late_first_picture` while no camera was on. Wired viewers failed check 10 because a publisher's uplink lost packets.

**Cause.** The first picture's deadline ran without a source. A downshift requires every reference tile to render, also one that nobody receives.

**Fix.** The deadline and `join_to_first_frame` pause while no main tile is due. Thumbnails keep the unpaused deadline: a second model tester found that the first version hid their freezes.

Check 10 counts a gap as rendered only if loss on the uplink explains each of its pictures, on a round trip at which no requested repair can be in time, and an undisturbed viewer lacks them too. [The conditions](../docs/scenarios.md#promise-checks) keep any gap that the forwarder could have shortened, and any that a publisher causes by overloading its uplink.

The check also charged the audio of a speaker whose link was down, so two tiles that fitted counted as too much. A model found that in `unstable-links.yaml`. It no longer does (`TestAudioOfSpeakerWithoutUplinkUsesNoCapacity`).

**Failed attempt.** The first version skipped a gap that no session rendered after a loss on the source's uplink. That tester judged it less strict than the acceptance check, because one loss excused a gap of any length, also one that the forwarder prolongs. It was undone.

**Cost.** None. Six histories of the tester's scenario on 476af7e have 1 violation instead of 23. The one that stays was not traced. Four histories with 86 other late downshifts keep all of them.

**Test.** `TestFirstPictureDeadlinePausesWithoutSource`, `TestPausedFirstPictureDeadlineHidesNoThumbnailFreeze`, `TestDownshiftIsJudgedOutsideGapsOfTheSourceUplink`. The last one had expected the failed attempt's excuse, 3 s for one dropped packet. It now requires a violation in that case.
