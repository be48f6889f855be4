# The cost of refused joins

## Problem

`school-hour.yaml --scale 13` offers twice the capacity. It failed checks 3, 8 and 9 with saturated control cores, about 1,000 refused admissions and 400 refused extensions per second, and forwarders at 78% ([full-cpu-admission.md](full-cpu-admission.md#open)).

**I expected that retries do not slow down. They do**: the leader's interval grows to 4.7 to 14 s within 20 s, and both clients honour it. About 7,000 waiting students still make 750 retries per second. The coordinator's own memory of a refusal lasts 200 ms, while a class retries about once per 600 ms, so it rarely applied.

A retry was parsed again, which took a tenth of the gateways' CPU time. For a proxied connection, that parse waits for a slot on the goroutine that receives the whole proxy stream, so it also delays the members' messages. Then the retry asked each forwarder of the meeting and the leader. Between retries, each waiting connection got a heartbeat per second.

## Changes

| Change | Effect by itself |
|---|---|
| The owner repeats the leader's refusal for half its retry interval (`capacityRefusal`) | 70% fewer refused admissions and 56% fewer extensions in the simulated school hour |
| A connection keeps its parsed join, and an identical retry reuses it (`JoinCache`) | Parsing was 0.56 of 5.94 s in a profile of the gateways, and is absent from it now |
| A connection that is refused for overload gets a heartbeat every 3 s until it joins | 6 to 11% less gateway CPU time between retries |

The repeated refusal answers only a student's new session, on a connection whose join the leader has refused before. First attempts, teachers, recorders, resumes and re-homings always reach the forwarders. It ends early when a newcomer is admitted, a session ends or the assignment changes. It expires before the refused client returns, so the leader sees a meeting's demand at least once per retry interval, within the 15 s for which a refusal keeps overflow zones in demand. Retries that arrive together after its expiry already share one extension.

The price: capacity that returns elsewhere in the fleet reaches a meeting up to 7 s later, so a student waits for at most 21 s instead of 14 s.

## Measurements

`BenchmarkRefusedJoins`: real processes on 4 shared vCPUs of a busy AMD EPYC VM. 3,000 TLS clients in 120 running classes, of which about 960 are admitted; the others retry about 210 times per second with an offer of 9 KB. Both versions ran at the same time, three times, because the host's speed varies by a quarter between runs.

| CPU time | Before | After |
|---|---|---|
| Gateways, µs per refusal | 932, 818, 941 | 530, 423, 437 |
| Forwarders, µs per refusal | 93, 87, 109 | 41, 29, 8 |
| Global controllers, µs per refusal (noise of about 50) | 214, 18, 56 | 43, -19, 27 |
| Gateways without retries, cores | 0.188, 0.246, 0.241 | 0.170, 0.231, 0.215 |

The remaining profile is flat: system calls for the WebSocket and the proxy stream, and wake-ups of mostly idle processes. A saturated gateway probably spends less per refusal.

The simulator's members without packets open a new connection for each retry, so they never get a repeated refusal. For these single runs I changed them to retry on their connection, as the real clients do, and counted calls. That change is not committed.

| Simulation, without and with the repeated refusal | Refused admissions | Extensions | Admitted sessions | First overflow start |
|---|---|---|---|---|
| `school-hour.yaml --scale 13` | 55,230, 16,582 | 25,255, 11,177 | 7,166, 7,261 | |
| `school-hour.yaml --scale 7` | 819, 764 | 641, 576 | 7,407, 7,422 | |
| `overflow-exhausted.yaml` | 1,771, 595 | 1,088, 456 | 597, 597 | 1.5 s in both |
| `overload.yaml` | 19, 12 | 19, 12 | 380, 380 | |

## A bound on the rate of retries

**Found by** a model developer (refused-joins-saturate-control-plane). The changes above make a retry cheaper, but the leader's interval ends at 14 s, so the rate still grew with the number of waiting students.

Each gateway now counts the connections of students whose joins it has refused for capacity for a minute, as the owner or for a new meeting. [Pacing them from their first refusal](bugs/pacing-delays-overflow.md) delayed their entry into an overflow zone. `RetryPacer` extends their mean interval to that count divided by 100 per second and processor, and the timeout of the unjoined connection with it. It has no effect below about 300 waiting students per processor.

- **The leader cannot do this.** It does not see the retries that an owner answers from its memory. The earlier expected failure measured the leader's intervals, so it was replaced.
- **A queue of retry times** would be fairer, but a client that retries early would lengthen it for all others. A connection counts once.

`BenchmarkRefusedJoins` with 9,000 clients, of which 7,000 wait, made 689 retries per second before and 541 after, and no connection was closed. Its three gateways had two processors each, so the bound was 600. These are real processes on two shared vCPUs, one run each, when pacing began at the first refusal.

**Cost.** Returned capacity reaches the last student [within about 30 s](bugs/pacing-delays-overflow.md#capacity-that-returns-later) instead of 14 s. Teachers, recorders and resumes are not paced. The simulator has no pacer.

**Tests.** `TestRetriesOfRefusedJoinsHaveBoundedRate`, `TestOwnerPacesOnlyWaitingStudentsAndKeepsTheirConnections`.

## Options that were not built

- **Repeating the refusal of a new meeting at the client's gateway.** Such a retry cost 1.0 ms in the gateways and 0.3 ms in the leader, and nearly all refusals of `overload.yaml` are of this kind. But that gateway does not learn that the meeting has started through another one, so it would refuse the classmates while other meetings take the capacity. These retries only skip the parse and get fewer heartbeats.
- **One budget of probes per gateway** would bound the calls for any number of meetings, but lets a full pinned zone delay all other meetings.

## Open

- **Early in an overload, the rate of retries still grows with the waiting students**, since none is paced before it has waited for a minute. `TestRetriesHaveBoundedRateEarlyInOverload` is an expected failure. Pacing from the first refusal was tried again with `retry_join_after_ms`, in that test's model. It bounds the second minute's retries of 7,000 and 14,000 students at 100 and 102 per second, against 218 and 341. But the last of 7,000 then enters a zone that boots in 45 s after 70 s instead of 59 s, which breaks the overflow zone's minute. It was not kept.
- **Each retry at an owner now reads the stored schedule**, also one that the repeated refusal answers. In `BenchmarkRefusedJoins`, one run each on two shared vCPUs, a refusal cost the gateways 357 µs before that read and 611 µs with it, and the global controllers 2 and 606 µs. Answering before the read would also skip the checks of the token's expiry, bans and the lobby. The runs at twice the capacity predate the read.
- **Scale 13 has not run with these changes.** By the figures above they save about 0.45 of the two control cores at 750 retries per second.
- **The arrivals may saturate those cores without any retry.** About 600 joins per second arrive between 8 and 18 s, and a join costs the gateways and the store 3.8 ms ([gateway.md](../docs/gateway.md#measurements)).
- A queue at the owner, which admits waiting students when capacity returns, would need no retries. It changes the protocol.
