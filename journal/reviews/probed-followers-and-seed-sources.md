# Probed followers and seed sources

The model tester `verify-control` read and tested the fixes of [stalled-member-catches-up-slowly](../bugs/stalled-member-catches-up-slowly.md), [addition-beside-faulty-source](../bugs/addition-beside-faulty-source.md) and [restore-notice-omits-microphone](../bugs/restore-notice-omits-microphone.md), with real processes on one machine. It found no regression.

| File | Verdict |
|---|---|
| `restore.test.js` | One assertion is added, and none is loosened. It waits for a condition. It passed 4 times on busy cores, and failed with the fix reverted |
| `probe_limiter_test.go` | New, in virtual time. The test of resent entries fails with the fix reverted |
| `seed_source_test.go` | One test is added, in virtual time. It fails with the fix reverted |
| `first_start_test.go` | One test is added, which waits for nothing. It fails with the fix reverted |

## Dropped heartbeat responses

Raft confirms reads cumulatively, so a dropped response only delays one. The first response of each interval passes, which keeps the follower active for `CheckQuorum`.

A follower was paused during an import. Each event followed its return at once, and no acknowledged request was lost. The race detector reported nothing.

| Event | Round trip | Longest outage in 2 runs |
|---|---|---|
| The other follower is killed | 80 ms | 0.7 s |
| The leader stops, and transfers its leadership | 80 ms | 0.4 s |
| The leader is killed | 80 ms | 1.6 s |
| A learner replaces the other follower | 80 ms | 0.5 s, measured after the change |
| The other follower is killed after 14,000 missed entries, which need a snapshot | None | 0.6 s |

## Sources of a seed

The order of the sources cannot make a seed stale: an export follows a committed barrier, and must have the new shard's record. No write was lost when the new members reached only a source that was cut off from its group, had just resumed, or had an old disk (one run each). A member of another group was not tried.

At 80 ms, a source member that was isolated for 5 s during the addition delayed a request by 5.8 s, and the command took 19 s. Before the fix, these were 7.4 s and 21 s (one run each). The cause of that time was not examined.
