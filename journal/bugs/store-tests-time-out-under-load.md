# Store tests timed out on a loaded machine

**Finder.** A CI run at a load average of about 150 on 32 cores.

**How it showed.** `TestDifferenceWithoutThirdCopyReplacesNoCopy` and `TestComparisonResumesAtEachFailedBatch` reached the gate harness's 120 s deadline. Alone they take 8 s and 5 s. `TestLargestTransactionCommitsBesideFullGroup` reached etcd's request timeout of 6 s.

**Cause.** The tests, not the product.

- The gate package ran one test per core, and each started 3 or 5 member processes with the race detector. Each test's deadline ran while it shared the cores with about 100 processes of the others.
- `TestComparisonResumesAtEachFailedBatch` repeated unguarded transactions of 512 writes after a timeout, so load could enlarge its database.
- The largest transaction's test needs 1.9 s of processor time with the race detector, and 0.3 s without.

**Fix.** `startTestStore` admits one store per 4 cores, before its deadline starts. The transactions have a guard. `make test-go` runs the largest transaction's test without the race detector, after the other packages. No timeout or assertion has changed.

**Cost.** The race detector no longer sees the largest transaction. The committer's other tests still run with it.

**Test.** With `GOMAXPROCS=32` on 5 loaded cores, 9 gate tests failed before the change, these two among them, and none after it. Beside the unchanged gate tests, the largest transaction failed in 4 of 5 runs with the race detector, and in 0 of 5 without.
