# crash-of-20000-viewers

**Open.** Found by a model that read this journal, and in a model tester's run.

**How it shows.** `forwarder-crash-20k.yaml` refuses a quarter to a third of its viewers before the crash.

**Cause.** The budget of 13 cores does not hold 20,000 viewers. A simulation at the same load per core refuses 6% even on reference cores. No fix was attempted, because it takes a faster forwarder or more cores.

**Test.** `TestKnownBugsOfOverloadAndFailover/crash-at-1540-viewers-per-core`. It shows the refusals, and not the load of 20,000 offers on the gateways.
