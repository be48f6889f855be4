# One writer per roster, and what a timed-out commit or a delayed join may do

## Problem

An acknowledged change must survive every crash, a refused one must be absent, and a timed-out one may apply at most once. Commits time out whenever the store changes its leader, and requests wait in gateways that the client has already left.

## Design

- A commit is guarded by the owner epoch and the roster version. One is in flight per meeting; later requests share the next. The store [omits both comparisons](store-group-commit.md#one-guard-per-group) while nothing can have falsified them.
- A timed-out commit is sent again unchanged. If its version guard fails while the owner guard holds, the earlier attempt applied, because an owner epoch has one writer. The alternative, a write that only advances the version, would make every join during an election fail and retry. The price is a member who was told `outcome_unknown`, gave up, and stays until the member timeout.
- The first draft stored a commit ID in a head record, for three keys per join. The single-writer argument made the ID unnecessary, and allocating member indexes in blocks of 64 left two keys.
- A refusal that depends on the roster goes through a guard-only transaction. Otherwise a deposed owner could tell a member of its successor that the session has ended.
- Records of former members stay. They answer retries, and they make a delta from any earlier version a scan of newer records, also under a new owner. No change log is stored.
- Connection sequence numbers are kept in memory, so a resume works while the store is down.
- Ending is irreversible from the first `EndMeeting` call, which could otherwise delete a roster that has gained a member.

## What was wrong

Runs with faults on real processes found these, and no unit test did. The property test retries and reorders requests of known sessions, but the faults were in requests of sessions that the roster had never seen.

| Fault | Cause | Fix |
|---|---|---|
| One join applied twice, 67 s apart | The empty meeting was deleted with its ended sessions | Clients renew the session ID of a join that stays unanswered for 10 s |
| 2 of 7,684 members evicted after a power loss | That fix: the abandoned join still waited in another gateway, and replaced the renewed session | Renewed IDs are ordered |
| The same after a page reload | The gateway did not read while it looked for the owner, so it worked off repeats of a closed connection for up to 10 s | It reads on. The owner also refuses a new session from an older connection |
| `session_replaced` on the newest connection | One WebSocket reached the owner twice, with equal sequence numbers | Equal numbers cause a reconnection |
| Connected teachers expired | The owner kept its lease but no other gateway could reach it | Gateways report an unreachable owner, which is then replaced |

The wrong guess behind the second and third: that the window between a client's closing a socket and the owner's noticing it is milliseconds. During an outage it is seconds.
