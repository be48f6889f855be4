# Stalled additions, resumes and backups

The model tester `verify-control` read these changes since e29937d4. It wrote none of them.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `stalled_copy_test.go` loses its expected failure (ada2642c) | No. The bug is fixed | Yes. The body and its limit of 6 s are unchanged. The stall is detected after 4 s, so the margin is 2 s |
| `seed_commit_test.go` (ada2642c) | No. `encodeAdditionRecord` has a further argument | Unchanged |
| `shard_addition_check_test.go` (ada2642c) | No | Stricter. It adds the check of a repeated addition, and its gateway accepts the role that a real one now does |
| `lti_test.go` waits for a nonce of the new shard (caaa38f8) | Yes. It required such a nonce before the addition was known to be committed, which was the bug | Yes. The expected shard and all later assertions are the same |
| `running_corruption_test.go` has a smaller stack, and a read without its own timeout (3875a7bd) | Yes. The timeout could end the read before the overflow | Yes. It still expects `stack overflow`, and 16 MiB far exceeds a search without a cycle |
| `page.test.js` (eaa5c578) | No | Stricter. It adds the resume's `assignment_epoch` |

## With the fixes disabled

Thirteen new Go tests of ada2642c, caaa38f8, 19465ce1, eaa5c578, f8bcf6fa, 6e6f4c41 and b482a407 fail. That run ended before the added assertion of `shard_addition_check_test.go` had a result. `page.test.js` and `TestStallTimeoutGrowsWithSourcesAndAttempts` were only read.

## On real processes

Five runs of random faults with media lost no acknowledged write. They included twelve additions whose new members were partitioned or slow, with nine cancellations. With port 7400 closed to the new members, a canceled addition was repeated after 6 s instead of about 1 s. No resume was refused for its epoch, and a member resumed after each of two restores of all groups.

On starved cores, one answer took 8.8 s, one read of the history got 503, and three recordings had unmarked losses of speech. A later run with three canceled additions on idle cores had no violation. The only find is [deposed-leader-expires-resume](../bugs/deposed-leader-expires-resume.md).
