# competing-flows-freeze

**Found by** the model that fixed `replay-from-source-off`.

**How it showed.** That fix changes when viewers start. `TestRFC8867/pause-and-resume` then froze 28.7% of the time on its seed 1, against 14.2% before and a limit of 20%. On 476af7e the case already fails 14 of the seeds 1 to 24.

**Cause.** By reading only: three flows share 3,500 kbps, and are too few for a provider group. Each takes the others for a download and limits itself to half of the capacity, which its top layer still fits.

**Fix.** **Open.** None was tried.

**Test.** `TestRFC8867/pause-and-resume`, with its limit, expected to fail on one of 24 seeds. After the fixes for keyframes and downloads, seed 1 passes by chance, and 7 of 16 fail.
