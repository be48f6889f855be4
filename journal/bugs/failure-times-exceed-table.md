# failure-times-exceed-table

**Found by** a model's review of the journal, which compared recorded runs with the table in docs/guarantees.md.

**How it showed.** The promise checker's times were too coarse to confirm the table. A finer method showed that a leader's failure made joins wait for 1.1 s, against 0.5 to 0.8 s.

**Method.** Real processes on four shared cores, with the default leases and no added delay: three zones, each with a global controller, three zone controllers, two gateways and two forwarders. From the fault on, a new client joins every 25 ms through a surviving gateway, and the first acknowledgement ends the time. For a forwarder, a member's new assignment ends it. The clients have no media, so [the scenarios](../fence-protocol.md#recorded-costs-of-failures) remain the source for freezes.

| Fault | Runs | Seconds | Table |
|---|---|---|---|
| Leader killed | 14 | 0.63 to 0.79; before, 1.08 to 1.13 | 0.8 |
| Leader paused | 60 | 0.57 to 0.78; before, 1.07 to 1.09, and up to 1.8 for a new meeting | 0.8 |
| Leader cut off | 10 | 0.57 to 0.74 | 0.8 |
| Owner killed, paused or cut off | 5 each | 1.55 to 1.65 | 1.6 |
| Forwarder killed | 5 | 0.11 to 0.17 | 0.5 at p50 |
| Forwarder paused or cut off | 5 each | 0.32 to 0.37 | 0.5 at p50 |
| One zone controller killed | 5 | 0.01 | None |
| Zone cut off or paused | 5 each | 0.5 to 4.5 | 4.5 to 5 |
| Every process killed | 5 | 1.1 to 1.6 | 2 to 10 |

The leader's rows give the join to a running lesson; a new meeting took at most 0.78 s too. Three further runs fell into one minute with a load average above 100: one took 6 s, and two started no meeting for 20 s. One of those had [a stopped member](checkpoint-deadlocks-member.md); the other two runs are unexplained. The model tester `verify-control-2` did not reproduce them in 111 further failures of the leader, 75 of them at a load average near 115: the slowest join took 2.0 s. The 7.4 s of re-homing on VMs with steal time were not repeated, because they need those VMs.

**Cause.** The election took 0.45 to 0.74 s, but each client noticed it only through a timeout of 1 s.

**Fix.** Three changes, each measured after the one before:

| Change | Gain |
|---|---|
| A store client ends an attempt once it knows a later term, and its probe repeats its question while the old leader is silent | Running lessons: from 1.1 to 0.79 s |
| After 0.5 s of silence, a gateway asks the other global controllers whether they lead | New meetings: from 0.79–1.02 s to at most 0.77 s in 18 of 20 runs |
| The end of its stream from the leader makes it probe the store | The rest, which were idle owners: 60 of 60 |

**Wrong guess.** Partitions first seemed to take 4.6 s. The harness had left the previous partition's connections marked for dropping.

**Cost.** A few more status requests during an election. Global controllers serve gRPC's health check.

**Test.** `TestAttemptEndsOnceSuccessorOfPausedLeaderIsKnown`, `TestSilentStreamFollowsSuccessorOfItsLeader`.
