# One lost object ended a playback

**Found by** the model testers `operator-8` and `verify-recording-3`.

**How it showed.** A missing segment aborted the download of each track, so Chromium played nothing. A zeroed one removed 3 of 14 s without a mark. A missing index gave 503 for good, and so did an empty one while the gateway had it cached.

**Cause.** The playback verified no cluster, and passed on every error of the storage. Only a digest's mismatch made a recording due, and a cached index was never read again.

**Fix.** The playback shares the export's checks. Silence or a black keyframe, padded to the same size, replaces each lost cluster and those that depend on it, so the file's offsets hold. The manifest marks these intervals as `freeze`. A missing index is rebuilt if the segments have the recording's whole size.

**Failed attempt.** Only padding in place of lost video. Chromium and Firefox then stalled if the first keyframe was lost.

**Attempt at the first manifest.** A manifest that reads and verifies every extent passes `TestFirstManifestMarksACorruptSegment`. It was not kept: each playback would start only after a read of the whole recording, which is 675 MB for an hour at 1.5 Mbps, by arithmetic. A listing cannot replace that read, because corruption in place keeps an object's size.

**Rejected.** Rebuilding the index without the lost segment: a copy of the storage that is still running would shorten recordings for good, and a restored segment would stay unused.

**Limits.** The manifest marks a corrupt segment only once that gateway has read it, so its first viewer gets unmarked silence. `gap_count` omits these gaps.

**Cost.** One CRC-32 per served cluster, and one listing of the recording per manifest.

**Test.** `TestPlaybackContinuesAfterALostSegmentAndMarksIt`, `TestEmptyOrMissingIndexIsRebuiltAlthoughItIsCached`, `TestMissingIndexIsNotRebuiltFromAnIncompleteCopy`. `TestFirstManifestMarksACorruptSegment` is expected to fail: only a read of all media could mark it earlier.
