# stale-pacing-limit

**Found by** a model developer, in sweeps of `narrow-uplink.yaml`.

**How it showed.** A viewer on a fast link froze for about 230 ms behind a keyframe.

**Cause.** An ordinary fall of the link had set the pacing limit of [token-bucket-freezes](token-bucket-freezes.md). It applied for a minute, also after the link had recovered.

**Fix.** The limit ends after 2 s unless bursts have passed quickly again, as behind a bucket. Runs with freezes fell from 6 to 2 in the 50 traced seeds. In 30 unused seeds, freezes fell from 2 to 1.

**Remainder.** A link that recovers within 2 s of an overflow keeps the limit. The README lists that under downshift-discards-keyframe.

**Cost.** A bucket that stays empty for 2 s can overflow once more. Not measured.

**Test.** `TestPacingLimitOutlastsOnlyFallsThatEndLikeAnEmptyTokenBucket`.
