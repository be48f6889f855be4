# slow-apply-reports-a-conflict

**Found by** a CI run at a load average of 250, in `TestSecondApplyWaitsForTheMembersOfTheFirst`.

**How it showed.** `cluster apply` failed with "the topology has changed since the plan was shown", although the leader had stored that command's target and continued the change.

**Cause.** The command repeats a request whose attempt has timed out. The leader recognized a repetition only in the topology that it had read before waiting for the commit lock. If the first attempt was still committing, the second one found a newer version and reported a conflict. The timeout in that run is inferred from the leader's log. Concurrent requests reproduce the error.

**Fix.** Before it refuses a request, the leader compares it with the stored topology again.

**Cost.** One further comparison per refusal, not measured.

**Test.** `TestConcurrentSubmissionsOfOnePlanSucceed` fails in 2 of 2 runs on e29937d4, and passes in 10 of 10 with the fix. It also requires that the plan is stored once, and that another target with the outdated version is refused.
