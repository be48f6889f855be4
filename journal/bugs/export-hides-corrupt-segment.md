# An export hid a corrupt segment, and failed entirely on a missing one

**Found by** the model tester `operator-8`.

**How it showed.** With one zeroed segment, `recording export` succeeded with 17 of 20 s of audio. With one missing segment, it wrote nothing.

**Cause.** Media had no checksum, and ffmpeg skips what it cannot parse.

**Fix.** Each cluster has a CRC in its segment's header and in the index. The export replaces a lost cluster of audio with silence, resumes video at the next keyframe, writes the file, and fails with the times of the loss. In a recording of b5090c41 it can check only each cluster's size and ID.

**Not changed.** A corrupt index fails the export with an error. The playback has [its own fix](lost-objects-block-playback.md).

**Cost.** About 17 bytes per cluster in both places.

**Test.** `TestExportReportsALostSegmentAndKeepsTheRestInTime`.
