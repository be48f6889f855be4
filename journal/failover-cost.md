# What a failover of 20,000 members costs

All figures are from real processes on AMD EPYC VMs, one run per cell. "Quiet" is an otherwise idle VM with 32 vCPUs, "shared" is one with other work, and "small" has 8 vCPUs and AVX-512.

## Problem

`forwarder-crash-20k.yaml` on `0a50c9e`, seed 610, quiet: 34% refused, 17,410 base-layer freezes and a fault freeze p99 of 4.9 s. The CPU time of each role per second and the times of each step of a re-homing showed three separate causes.

| Time | Observation | Cause |
|---|---|---|
| From 17 s | Refusals from 13,435 viewers on, at 10.2 of 13 cores | Capacity, below |
| 56 to 60 s | Egress falls from 16 to 0.4 Gbit/s, with 4 of the 13 cores idle | The relay socket's lock |
| From 60 s | `adopt` reaches a client after 1.8 s at the median, and 2,434 clients send offers | Three messages per member, and a timeout |

## The relay socket

The first guesses were the start-up of the eight other forwarders and their calibration. They cost 1.3 CPU-s in one second, in which pictures stayed on time. The collapse began a second later, when the refused members were admitted there and all 500 meetings needed relays. Every loop sent them through one `net.UDPConn`, whose write lock is held during the system call: about 90,000 datagrams/s at 12 µs is more than one core. Sends now bypass that lock. The next quiet run had 4 freezes, but also other changes to relays and layer demands, so the lock was not measured alone. A drain of a large forwarder had the same limit.

## The gateways

A WebSocket write costs about 45 µs on these VMs, of which 30 are in the kernel. Heartbeats to 20,000 idle members take 1.0 to 1.3 of the 3 control cores.

A re-homed member got the assignment, the `adopt`, the unchanged demand of its camera, and later a status. A client sends an offer if no `adopt` follows the assignment within 1 s. All assignments went first, so beyond about 13,000 members the offers began, at ten times the cost. Heartbeats then came late, and clients reconnected: 20,214 members in `first_frame` mode had not recovered after 12 s (shared, invalid).

| Change | Effect |
|---|---|
| The assignment waits for the member's `adopt` | One write less, and the client's timeout does not start |
| A repeated layer demand and a status without news are omitted | Two writes less |
| One writer goroutine per processor, on a socket that never blocks | Gateway CPU in the failover's first two seconds 1.59 to 1.32 s, idle load included (small, 3,558 members) |
| The local cluster divides the control cores among the gateways | 16,375 members on 3 cores: first picture p99 1,834 to 1,629 ms (quiet; the first run was profiled) |

A writer per processor gets one time slice per round of the Go scheduler, so thousands of runnable readers could starve the heartbeats. That is a suspected cause of 486 reconnection attempts in a full-size run. Groups of up to 64 writes per goroutine replaced it.

Not kept: huge pages for the gateway's heap changed nothing in two pairs of runs. Postponing heartbeats in a burst would save about 17 µs per member by arithmetic, and break the documented interval.

## CPU per member

`fault_cpu_ms_per_viewer` covers all server processes. Its first version subtracted the period before the fault. The killed forwarder's idle polling cost more than its successors', which showed 0.15 ms for a cost of 0.9. It now subtracts the period after the recovery. Each version runs with its own generator, and that of `cbde377` sends smaller offers and no receiver reports.

3,400 to 3,600 members in `first_frame` mode, with 3 forwarder and 2 control cores (small). The changes are cumulative. Runs of one build differ by 0.1 ms.

| Version | ms per member |
|---|---|
| `cbde377` (invalid: its handshakes overload the generator) | 2.26, 2.90, 2.19; earlier 3.25 |
| The gateway's first three changes, without the status. An adopted publisher starts with its previous layers instead of all | 0.94 |
| A loop whose clients get no media polls every 10 ms | 0.62, 0.52, 0.59 |
| Huge pages on every forwarder with several loops | 0.51, 0.42, 0.58 |
| Divided control cores | 0.54, 0.44, 0.51 |
| No status without news, and other work of the same hour | 0.62, 0.53, 0.49 |

Page faults were 40% of a successor's CPU, mostly for packet logs of layers that nobody watched. Each wake-up of a nearly idle loop costs about 100 µs on these VMs. What remains is flat: 0.15 ms in the gateways, with two `subscribe` messages, 0.2 ms for the adoption and about four pictures, and 0.1 ms for the publishers' last seconds and the receiver reports.

## The forwarder's capacity

The scenario needs 1,555 viewers per core. The budget admits until about 80% of the cores are in use: 1,030 and 1,160 per core in the two quiet runs, and 1,260 to 1,470 on the small VM. It also reserves audio, 11% of a viewer, which this scenario never sends, and a failover reserve, which a lone forwarder cannot use. Both stay: microphones come on after admission, and `placement.failover_reserve` can be 0.

At 15,100 viewers, `sendmmsg` is 55% of the forwarder's CPU, receiving 17% and encryption 8%. 13% is within the kernel's `skb_defer_free_flush`, mostly in interrupts: on loopback the generator's cores return each buffer to the core that allocated it.

Other batching, on 3 cores with 4,900 arrivals (small):

| Variant | Admitted in time, seeds 1 and 2 | Gbit/s per core in use | Picture delay p99, ms |
|---|---|---|---|
| Unchanged | 3,978; 4,424 | 2.01; 2.19 | 130; 137 |
| Periodic service from 50% utilization, for all from 65% | 4,264; 3,544 (invalid) | 2.11; 2.03 | 139; 160 |
| A bound loop polls every 4 ms | 3,816; 4,016 | 2.04; 2.05 | 129; 137 |
| The earlier periodic service, every 100 ms | 4,101 | 2.29 | 166 |
| All three | 4,217 | 2.35 | 162 |

None reaches the 4,665 that are needed, and none was kept. **The full size still fails on refusals.** The next ideas are fewer datagrams per picture, and a path on which the forwarder does not pay for delivery.

## Runs on 32 vCPUs

"Steal" is the time for which the vCPUs waited for the host, over all runs of that machine, relative to their CPU time. The machines with steal had no AVX-512.

| Machine | Commit | Scenario, seed | Result |
|---|---|---|---|
| Shared | `0a50c9e` with the relay fix | First frame, 22 forwarder, 3 control and 7 harness cores, 701 | Invalid; over 10% have no picture after 12 s |
| Shared | The same | Full size, 610 | Invalid at 422 ms, 73% refused |
| 7% steal | `fe7a018` with huge pages | First frame, 15, 3 and 14 cores, 711 | Valid. 19% refused; p99 1,834 ms, and 1,629 ms with divided control cores |
| | | Full size, 712 | Invalid at 26 ms. 25% refused, 4 freezes, fault freeze p99 2,084 ms |
| | | `--scale 0.7`, 713 | Valid, 14,355 viewers, all smooth, no violation, **fault freeze p99 1,139 ms** |
| | | `provider-collapse`, 714 | **Valid** at 2.7 ms. Fails on 3 freezes, whose histories were not kept |
| 20% steal | `f241c7c` | First frame, 20 cores for all servers and 12 for the harness, 721 | 20,272 members, p99 1,115 ms, 0.59 ms each. Invalid at 180 ms |
| | `cbde377` | The same | 1% have a picture within 21 s, at 3.59 ms each. Invalid at 18.6 s |
| | `f241c7c` | First frame, 20, 4 and 8 cores, 722 | p99 3,441 ms, 0.89 ms each. Invalid at 639 ms |
| | | Full size, 723 | Invalid at 479 ms. 17,409 violations; see below |
| | | `school-hour --scale 3.6`, 724 | Valid, no violation. **Fails**: fault freeze p99 1,728 ms. Meetings were moving at the kill, a second after the generator had been 52 ms late |
| | | `provider-collapse`, 714 | **Valid** at 3.2 ms, no violation. Fails: 4.3% refused, so 95.7% smooth |
| Shared | `3e55cee` | First frame, all on 32 cores, 731 | 20,218 members, p99 1,135 ms, 0.60 ms each. Invalid at 38 ms |

**No run with 20,000 members in `first_frame` mode is valid.** A re-homing costs the generator 0.55 ms, so 20,000 within a second need more cores than the forwarder's reservations leave it. The scenario now lets all processes share the 32 cores. On 3 control cores the gateways need about 65 µs of wall time per member, which gives 1.9 s.

In virtual time, a 68 s copy of `school-hour --scale 3.6` has a fault freeze p99 of 568 to 645 ms on seeds 1 to 4. Seeds 11 to 13 on a later commit have 814, 537 and 509 ms.

## Open

In the run with seed 723, the generator was 0.7 s late at 40 s, and the only forwarder sent nothing by 50 s. It was probably fenced. With no successor, 14,700 members lost their transports and made offers beside 5,000 refused joins. That saturated the 3 control cores, the members reconnected, and the gateways needed until about 70 s: 87,807 resumes had no answer, and rosters were outdated for up to 12 s or more. [Offers are now paced](bugs/mass-offers-collapse-gateways.md).

One session was evicted with `invalid_request` when it repeated a re-homing offer after a resume (`0a50c9e` with the relay fix, full size, seed 610, shared; invalid, with the generator 0.4 s late). [The cause](bugs/eviction-at-route-timeout.md) was found later.

## Method

`first-frame-crash-20k.yaml` reports `fault_to_first_frame` and `fault_cpu_ms_per_viewer`, which covers every server and includes resuming each member's tile. To compare an earlier version, remove the criteria that it does not know, run its own `bench`, and score the history with the current `galemeet check`.
