# drain-ignores-repeated-flag

**Found by** the model tester `t-ops`.

**How it showed.** `drain --node A --node B` exited with 0 and drained only B.

**Cause.** The last value of a flag replaces earlier ones.

**Fix.** A second `--node` or `--zone` is an error.

**Cost.** None.

**Test.** `TestInvalidCommandLineNamesItsCause`.
