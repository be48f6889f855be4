# cold-start-reads-single-pages

**Found by** the model tester `t-ops`.

**How it showed.** After a restart of all global controllers with 410 MB outside the page cache, the first join took 39 to 46 s instead of 6 s.

**Cause.** A regression of the page verification: it read through bbolt's mapping, which has `MADV_RANDOM`, with one disk read per page.

**Fix.** It reads the file sequentially first.

**Test.** `TestVerificationDoesNotReadUncachedPagesSingly`.
