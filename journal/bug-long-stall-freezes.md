# long-stall-freezes

**Found by** a model developer, while fixing denial-rule-freezes-base-layers.

**How it showed.** A host that stalls for 250 ms or withholds CPU time freezes some tiles for 0.2 to 0.5 s.

**Cause.** A stall of 247 to 393 ms leaves almost nothing of a picture's deadline.

**Fix.** Open, not attempted.

**Test.** `TestKnownBugsOfOverloadAndFailover`, expected to fail.
