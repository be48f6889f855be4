# Quality summaries

Twenty seconds of a throttled uplink froze a class ten times, and left no log line or event. The record that explains it must fit a million present members and 5 million sessions a day. [The manual](../docs/quality.md) has the current figures.

## Options

Only the chosen options were built. The numbers of the others are calculated.

| Question | Option | Outcome |
|---|---|---|
| Who measures | The forwarder | It sees no freeze and no CPU limit, a killed one loses its record, and the work would be on its send path |
| | The client, with server changes from the meeting's owner | Chosen. A lying client can blame its own link, but no other participant's. It can inflate the freezes of a real cause, and a majority can suggest `shared_path` |
| Transport | A beacon at the end | A TLS handshake for each member at the bell, and nothing from a crashed tab |
| | A WebSocket message every 5 s | A report costs 1.4 idle seconds, so 28% more CPU per idle member |
| | Every 2 minutes, and every 20 s while impaired | Chosen: 1.2% and 7%. "End for all" loses the students' last interval |
| Storage | A row per report | 115 million rows a day |
| | A row per session, replaced with a backoff | Chosen first, until it [lost data](bugs/quality-summaries-lost.md): 4 writes in 45 unimpaired minutes, and 14 in impaired ones. Beyond 48 periods, the adjacent pair that loses least is merged |
| Diagnosis | Stored | A better rule would not apply to the past |
| | At each read | Chosen |

A write needs the participant's attendance row, so a summary in a gateway's memory cannot return after an erasure or an expiry. An erasure deletes the sessions, waits for the writes in progress, and then deletes the summaries.

## Wrong guesses

- NACKs over received packets gave 6% on a link that lost 10%, because a lossy link also gets proactive copies. Without the repeated packets it gives 9 to 11%.
- Periods first got the forwarder at the time of their report, so the freeze of a failover was listed under the successor. They now take it from the next event.
- PostgreSQL checked the attendance row through the primary key, which starts with the meeting. Classes of 25 were written at 19,900 rows/s, and assemblies of 5,000 at 2,600. The statement now excludes that index, and both sizes give 4,900 to 26,700.
- The server's JIT compiler was suspected for the low end. `jit=off` gave 8,000 to 26,700 rows/s, and `ANALYZE` 25,000, but a read's time varied threefold with the same runs on the busy VM. The cause is not established, and the setting is unchanged.

## The teacher's download

A token's expiry alone is no rule, because a session outlives its token, and a token without a lesson covers a whole term. The download therefore requires the teacher's own session in that lesson. It is refused, instead of annotated, if the database has lost events of that time: a spreadsheet hides a note.

## Recorded runs

Real processes on 4 vCPUs of a busy AMD EPYC VM.

| Cost | Result | Method |
|---|---|---|
| Gateway CPU of a report | 138 µs, beside 98 µs per second of an idle member: 1.2% more, or 7% while impaired | `BenchmarkQualityReports`: 3,000 WebSockets without TLS, 3 alternations, without the database writes |
| Storage of a session | 580 bytes with indexes, or 2.9 GB for 5 million | `BenchmarkSummaries`: 100,000 generated sessions of 45 minutes in PostgreSQL, each written once |
| Writes of one gateway | 4,900 to 25,000 rows/s | The same, 3 runs |
| Reading and diagnosing a lesson | 2 to 6 ms with 25 members, 0.2 to 0.6 s with 5,000 | The same |
