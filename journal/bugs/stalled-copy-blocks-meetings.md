# stalled-copy-blocks-meetings

**Found by** the model that fixed [failed-addition-freezes-meetings](failed-addition-freezes-meetings.md), of which it is the remainder.

**How it showed.** Most new members hang on their disks during the copy of `shard add`, and still answer. The moving meetings took no join or change until the operator stopped those members. A partition between the new members had the same effect: each kept its copy and waited for the others, which counted as no failure.

**Cause.** The leader canceled an addition only for members that were silent or reported failures.

**Fix.** Each member reports a count that grows with every step of its start, and while it waits for a request that has a timeout. It stands still while the member has its copy and reaches no majority. The leader counts a member as failed once that count has not changed for 4 s, plus 1 s per 16 MiB of the sources, because a sync or a hash is one step. Each repeated attempt has four times that timeout, so that slower disks complete a later one. The check before an attempt now needs a synced write on each member, so none begins on a disk that still hangs.

Real processes on four shared cores, with 60,000 schedules. The fault begins with the copy, and the table has the wait of a teacher's request. After the fault's end, each addition completed by itself.

| Fault | Before | After |
|---|---|---|
| `fsfreeze` on two members' file systems | No answer in 40 s | 5.1 s |
| All packets between the new members dropped | No answer in 40 s | 10.5 s |

Without a fault and at a round trip of 80 ms, neither 800,000 nor 2.4 million schedules caused a cancellation, in one run each. A request waited 31 and 77 s.

**Rejected.** A timeout for the whole copy [has failed before](large-shard-addition-never-ends.md). A disk probe alone: it waits behind the copy's own sync, and shows no partition. The CPU time of the copying thread: it stands still while another goroutine verifies the same database.

**Cost.** With a source of 1 GiB, meetings wait 68 s for a stalled copy. A member with a step that is slower than its timeout causes a needless cancellation. `ShardRecord` and `GetStartFailureResponse` each have a new field.

**Tests.** `TestAdditionFailsIfItsMembersAnswerWithoutProgress`, `TestAdditionFailsIfItsMembersReachNoPeer`, `TestWaitForSilentPeerCountsAsProgress`, `TestStallTimeoutGrowsWithSourcesAndAttempts` and `TestAdditionDoesNotBeginWhileDiskBlocksWrites`.
