# New connections after a forwarder fails, not early or standby ones

A new connection is now only the fallback: see `transport-adoption.md`.

## Problem

After a silent failure, viewers wait for the lease to expire, and then for an offer, an answer, ICE and DTLS. Connecting sooner could hide the second part.

## Options

| Design | When the second transport connects |
|---|---|
| New | After the assignment has dropped the failed forwarder |
| Early | During the lease wait. After 220 ms without an answer from the forwarder, the owner extends the assignment and re-homes its members. The failed forwarder stays in the assignment until it is fenced |
| Standby | Right after the join, on a second forwarder. It carries no media until the assignment drops the first |

Early and standby are prototypes: `recovery-connections.patch` applies to commit fcbb908, and `RECOVERY=early` or `RECOVERY=standby` selects one. They cover only this fault.

## Measurements

`forwarder-crash.yaml` reduced to 3 forwarders and 14 s, with the busiest forwarder paused at 8 s. Default home links, three seeds, designs alternating. Real processes on 4 vCPUs of a shared 32-vCPU AMD EPYC VM. No run had a promise violation.

About 265 members. The figures cover the 76 to 116 viewers who froze, because the report's own percentiles count every member with a standby on the paused forwarder as a freeze of zero.

| Design | Freeze p50, ms | Longest, ms | Forwarder cores |
|---|---|---|---|
| New | 524, 546*, 480 | 726, 641*, 810 | 0.69 to 0.72 |
| Early | 324*, 415*, 323 | 670*, 790*, 675 | 0.70 to 0.72 |
| Standby | 436*, 424*, 416 | 536*, 757*, 664 | 0.72 to 0.77 |

\* The generator's scheduling delay was 10 to 19 ms at p99, so the run is invalid by the 10 ms rule.

Valid runs with about 100 members agree: p50 457, 458 and 523 ms for new, and 269, 292 and 323 ms for early.

## Choice

New connections stay. They meet the targets of 1 s at p50 and 1.5 s at p99 with half to spare.

The guess was that standby would be fastest, as it is in a browser when detection takes no time. It gains only about 100 ms, because the lease wait of about 400 ms remains, and it doubles the handshakes, the reservations and the forwarders per meeting.

Early gains about 170 ms at the median and nothing in the tail. It also moves every meeting of a forwarder that is merely 220 ms late, which is when the fleet can least afford the handshakes; that cost was not measured. If the median has to fall, early is the one to build, triggered by the zone controllers' lateness vote and with their rule against mass suspicions.
