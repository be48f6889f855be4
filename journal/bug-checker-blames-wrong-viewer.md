# checker-blames-wrong-viewer

**Found by** a model tester, with small simulated scenarios.

**How it showed.** A viewer got `late_first_picture` while no camera was on. Wired viewers failed check 10 because a publisher's uplink lost packets.

**Cause.** The first picture's deadline ran without a source. A downshift required every reference tile to render, also one that nobody received.

**Fix.** The deadline and `join_to_first_frame` pause while no main tile is due. Check 10 skips a gap only if no session rendered those pictures, the uplink lost or queued packets at its start, and a viewer with a constant link displayed the source. The tile must then resume with the others, at layers that fit. Check 9 still judges the gap. One late downshift remains in the tester's scenario, and is real: only the narrow links froze.

**Cost.** The scorer decodes some sources a second time. Not measured.

**Test.** `TestFirstPictureDeadlinePausesWithoutSource`, `TestDownshiftIsJudgedOutsideGapsOfTheSourceUplink`. Both also have cases that must still fail.
