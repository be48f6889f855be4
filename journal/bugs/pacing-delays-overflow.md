# pacing-delays-overflow

- **Found by** the model tester `verify-overload-2`, from the recorded cost of [the bound on retries](../refused-joins.md#a-bound-on-the-rate-of-retries). It was never released.
- **Symptom:** students stayed outside a running overflow zone with free capacity, beyond the minute.
- **Cause:** the gateway extended `retry_after_ms` from the first refusal, up to 52 s below, and cannot shorten an interval that it has sent.
- **Fix:** a connection is paced only after its intervals add up to a minute. Pacing therefore delays nobody who would have entered within a minute.
- **Test:** `TestPacingDelaysNoEntryWithinOverflowZonesMinute`.

3,600 students arrive within 18 s at a gateway with one processor. The home zone holds about 115, and the overflow zone's processes start 30 s after its start command. Real processes on 4 shared vCPUs, one run each:

| Build | Longest `retry_after_ms` | Last entry | Outside after a minute |
|---|---|---|---|
| Without pacing | 14 s | 45.6 s | 0 |
| Pacing from the first refusal | 52 s | 83.5 s | 850 |
| Pacing after a minute | 14 s | 45.5 s | 0 |

**Cost.** The rate of retries is unbounded [early in an overload](../refused-joins.md#open), as it was without pacing. That broke no promise in the recorded runs.

## Capacity that returns later

A zone that started after the minute, such as a second one, took new meetings at once. But paced students entered it up to 15 ms later per such student and gateway processor. With a boot of 80 s in the run above, the last entered after 127 s.

**Fix.** When a paced student is admitted, the gateway sends `retry_join_after_ms` to the two who were refused longest ago. The value is random within the leader's interval. The early retries double while capacity lasts, and each admission causes at most two that are refused. No signal of the leader is needed.

Seconds from the capacity's return to the last entry, in the test's model of one processor:

| Waiting students | Capacity returns after | Before | After |
|---|---|---|---|
| 7,000 | 65 s | 51 | 20 |
| 7,000 | 80 s | 105 | 26 |
| 14,000 | 80 s | | 29 |

On real processes, 5,450 students waited at a gateway with one processor, and forwarders started about 105 s after the first arrival. All had entered after 25 s, against 85 s before (one run each on four shared vCPUs, sampled every 5 s).

**Rejected.** Having the leader forbid pacing while a zone can start: a zone counts as running from its first forwarder, before most of its capacity has registered. Early retries without a delay: they would double in each round trip, and saturate the gateway.

**Cost.** A new optional field. A client that ignores it waits as before.

**Tests.** `TestCapacityThatReturnsLateReachesStudentsWithinMinute`, whose model now has admissions and the message, `TestEarlyRetriesAreBoundedByAdmissions`, `TestOwnerRequestsEarlyRetriesAfterAdmittingPacedStudent`, and the last trace of `join_refusals.txt`.
