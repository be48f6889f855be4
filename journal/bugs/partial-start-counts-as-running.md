# partial-start-counts-as-running

**Found by** the model tester `overflow`.

**How it showed.** One unreachable host left a zone `running` with 2 of 99 forwarders; an election left it with 1 of 4.

**Cause.** `running` was stored at the first forwarder, and the command's result was then ignored. `xargs` stops at the status 255 of `ssh`.

**Fix.** `starting` stays stored until the command succeeds, while the zone serves and is reported as `running`. Three quick failures no longer stop a zone before its boot time. A shortfall repeats the start of an adopted or inherited zone. The script turns 255 into 1 and names the host.

**Cost.** With a dead host, the command runs and fails every 30 s while the zone is needed.

**Test.** `internal/provision/recovery_test.go`, `TestExampleScriptReachesEveryHostAfterFailure`.
