# Violations of checks 1 and 2 on saturated machines

## Problem

Two invalid runs, with the generator seconds late, reported stored changes without a request (check 1) and removals of members (check 2). Their histories were not kept, so the causes below are those of new runs with the same symptoms.

## Runs

Real processes on four shared AMD EPYC vCPUs, one run each. All are invalid, because the generator was late.

| Run | Generator's delay, p99 | Check 1 | Check 2 |
|---|---|---|---|
| `store-overload.yaml`, scales 0.13 and 0.22 | 7 s, 53 s | 0 | 0 |
| Small classes, generator stopped for 17 s | 17 s | 0 | 0 |
| The same for 26 s | 25 s | 0 | 48 evictions |
| `store-overload.yaml`, scale 0.16, generator stopped for 40 s during the joins | 153 s | 349 joins applied twice | 0 |
| The same, with late joins discarded | 52 s | 0 | 0 |
| 1,110 members with 35,047 acknowledged changes: two throttles, a pause and a kill of the store's leader, and two pauses and two kills of gateways | 1.3 s | 0 | 0 |

## Causes

- **Joins applied twice.** A client must renew an unanswered join's session ID after 10 s, because a deleted meeting forgets it. The generator's engines run on scheduled time: one repeated a join at its 7.9 s, which was 79 s in real time. In all 349 cases the meeting had been deleted, and no instance of a meeting had more joins than requests. The generator now discards a join that is over 5 s late. The check is unchanged. Real time for the engines would put the generator's delays into the emulated links.
- **The Go client had the same defect** after a pause of its process: it counted the 10 s from when it noticed the failure. It now counts from the transmission.
- **Evictions.** A stopped generator's members have no connection for longer than `member_timeout`, and expire correctly.
- **Removal of a connected member** was not reproduced on real processes. A synthetic history shows one cause: the entry of an unanswered join expires, and a late watch records that after the session's next admission. The checker now compares versions there, and when it matches a join, because a recreated meeting reuses member indexes.

## Review of the checker

| It accepted | Now |
|---|---|
| Any number of lost changes, if one unanswered moderation would undo them | A request belongs to one commit |
| A lost change whose acknowledgement named an earlier version with the same state | Each acknowledgement is checked against real time |
| Acknowledgements in a gap of the store's log | The run is invalid |

It still checks neither that a mute survives its target's absence, nor that the final read contains each committed chat message.
