# shared-link-late-downshift

**Found by** a model that read the journal.

**How it showed.** Downshifts are late on a shared link that falls below its base layers, or has too few viewers for a group. The case below fails 15 of 16 seeds.

**Cause.** Not traced.

**Fix.** **Open.** None was tried.

**Test.** `TestRFC8867/variable-capacity-two-flows`, expected to fail.
