# rehoming-refused

**Fixed** by [the order of degradation](../full-cpu-admission.md): a member is refused only if its audio does not fit. The rest of this entry precedes that. Found by a model that read this journal.

**How it showed.** After a loss beyond the failover reserve, that is one of two forwarders or two of more, a survivor refused re-homing at 30 to 70% of its CPU time. A real run of two forwarders on a starved machine also refused one offer without a fault.

**Cause.** A survivor reserves every layout with all cameras on, and keeps slack for keyframes. A forwarder that was starved cannot see the end of the shortage, and regains its capacity over 30 s.

**Fix.** A member without media whom every forwarder has refused is admitted by the cameras that are on. When more come on, the forwarder releases these members again, newest first, so a surge takes nothing from a member with a reservation. They are no longer preemptible once all reservations fit. An older forwarder ignores the request and refuses as before.

| `random-overload` | Seeds that break check 8 | Violations |
|---|---|---|
| 48 small fleets beyond the reserve, before | 13 | 6,986 |
| The same, with a first version that used only the reservations of tiles | 2 | 75 |
| 101 seeds from 4100000, before | 10 | 7,059 |
| 107 seeds from 4200000, after | 2 | 800 |

**Cost.** The survivor's own viewers give up more enhancement layers. A member can lose its media a second time, which check 9 counts: seed 4100009 went from 858 refusals and 38 freezes to 0 and 236.

| Failed attempt | Result |
|---|---|
| A reserve for a fleet of two | `camera-surge.yaml` in flow mode admits 868 instead of 1,259, below its minimum of 1,100. Two losses remain uncovered |
| Re-homing counts on all cores unless the forwarder is starved now | Three of four seeds with a throttle and a kill do not change. In seed 991526, refusals fall from 191 to 33, and freezes rise from 92 to 215 |

**Still open.** With the cameras on, base layers fill the budget at 60 to 89% of the CPU time, and the checker sees reserve below 90%. The rest is the slack for keyframes and the error of a cost factor that is not calibrated yet. Using it would risk the base layers of viewers whom no fault has touched. The 30 s after a starvation also remain.

Of 500 seeds from 9200000 on `7be9ebe`, 11 break check 8, all beyond the reserve. In the four that were traced, the forwarder that refused used about 70 to 85% of its cores. In two of them it had just restarted, with an uncalibrated cost factor. Seed 9200430 has no camera surge, and was not traced.

**Test.** `TestSurvivorCarriesMembersBeyondTheReserve`, `TestCameraSurgeBeyondTheReserveSparesUnaffectedViewers`, `TestReservedTilesPreemptTheNewestPreemptibleTransport`. 

**Later.** With [the lower admission](admission-leaves-no-margin.md), none of 60 seeds of `random-overload` from 9200000 breaks check 8, which the earlier rate of 11 in 500 would also allow. Six break check 9. The 30 s after a starvation remain: a single real forwarder that was paused four times for 400 ms broke check 8 330 times.

## After a stall or a throttle

**Fixed.** These refusals had two causes.

**The only forwarder was fenced.** In the 7 traced seeds of `TestStalledForwarderWithIdleCPUAcceptsRehoming`, the capacity was a wrong guess: the first refusals came about 0.2 s after a fence, before the forwarder had registered again. The leader answered `overloaded`, with a retry after 0.7 to 2.1 s. While no forwarder is active, it now answers `unavailable`, with 0.2 to 0.6 s. Of 24 seeds from 7100001, 10 broke check 8 before and none after, and the share of rendered pictures rose from 0.81 to 0.84.

**The memory of a starvation.** A relieved forwarder cannot see that its host's shortage has ended. For members whom every other forwarder has refused, it now regains its capacity within 6 s instead of 30 s. They give way again if the shortage continues. The table has a kill 3 s after a throttle's end, on 12 seeds from 7300001:

| Version | Seeds that fail | Missing audio, s/h | Main tile frozen | Thumbnails frozen |
|---|---|---|---|---|
| Before | 5 | 362 | 381 | 508 |
| Only audio ignores the past shortage | 0 | 146 | 287 | 873 |
| Recovery in 3 s | 0 | 147 | 138 | 163 |
| **Recovery in 6 s** | 0 | 147 | 138 | 175 |

On 16 unused seeds from 7700001, 9 failed before and none after. If the throttle continues, all versions freeze for about 2,300 s/h; check 9 has 4,764 violations before, 7,905 with 3 s and 3,853 with 6 s.

**Test.** `TestStalledForwarderWithIdleCPUAcceptsRehoming`, `TestForwarderAcceptsRehomingSoonAfterItsThrottle`, `TestPreemptibleMembersRegainCapacitySoonAfterStarvation`.
