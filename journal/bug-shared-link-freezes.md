# shared-link-freezes

**Found by** the model that fixed `replay-from-source-off`.

**How it showed.** That fix changes when viewers start. `decline-and-second-collapse` then had 93.75% smooth sessions on its seed 1, against 96.25% before and a limit of 95%. Of the seeds 1 to 16, 3 fail on 476af7e (mean 96.6%), and 5 with the fix (mean 95.8%). The fix's additional keyframes may have a part in that.

**Cause.** Not examined.

**Fix.** **Open.** None was tried.

**Test.** `TestProviderGroupFillsSharedLinkSteadily/decline-and-second-collapse`, with its limit, expected to fail on one of 24 seeds. After the fixes for keyframes and downloads, seed 1 passes by chance, and 5 of 16 fail.
