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

**Still open.** A zone that starts later, such as a second one, takes new meetings at once. But students who have already waited for a minute enter it up to 15 ms later per such student and gateway processor, and newcomers can overtake them. With a boot of 80 s in the run above, the last entered after 127 s, and no connection was closed. `TestCapacityThatReturnsLateReachesStudentsWithinMinute` is an expected failure. A fix needs a message that ends a client's wait. Having the leader forbid pacing while a zone can start was not built: a zone counts as running from its first forwarder, before most of its capacity has registered.
