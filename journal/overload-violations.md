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

## The closure day on three shards

The history of the [run with 225,717 violations](meeting-shards.md#open) was not available. The reproduction is `closure-day-twentieth.yaml` with its times about halved, four forwarders per zone and an assembly of 100 to 400: real processes on four shared AMD EPYC vCPUs, one run each, all invalid.

| Seed, scale | Generator's delay, p99 | Admitted | Checks 1, 2, 4 to 7, 13 | Check 3 | Check 8 |
|---|---|---|---|---|---|
| 41, 0.1 | 58 s | 2,284 of 7,412 | 0 | 1,822 | 26,050 |
| 977, 0.05 | 26 s | 3,183 of 3,860 | 0 | 3,334 | 1,527 |

In both runs, every violation is a missed deadline of 5 s. The store's log has each acknowledged join, change, moderation and chat message, and no member saw a wrong roster. Little media flowed and no room opened, so checks 5 to 7 and 13 prove little. In the first run:

- **Check 8** counts each retry: 26,050 unanswered joins belong to at most 5,134 sessions. 4,026 of those never appear in the store's log. The joins of 1,072 were committed without a recorded answer, and 36 were admitted later.
- **Check 3** has 1,556 outdated rosters and 266 late chat messages. For 1,545 of the rosters, the client was disconnected within 5 s of every commit that it missed. Of the other 11 clients, 7 received the version later.

Three of the other four were traced: they disconnected 5 to 7 s after the commit. In the second run, 2,816 clients missed commits only around a disconnection, and 29 while connected. 14 of those never recorded the version, and were not traced.

The likely cause, from the code alone: the generator queues large roster messages behind handshakes (`deferTask`), and a session's later messages wait behind them. The servers shared the CPUs, so their part of the delay is unknown. Neither run reproduced the original's 566 evictions, which count in check 2. They would follow from disconnections longer than `member_timeout`, as above.
