# Fences as views, confirmed twice

## Problem

Voters have no disk, and must still never grant a lease that the global leader has declared expired.

## What a voter remembers

| Option | Outcome |
|---|---|
| A list of fenced incarnations | Not built. It grows forever, and deleting an entry lets a long-paused node return |
| The active incarnations at one store version | Built. Anything older and absent is fenced, including every generation before a restore. It also tells a voter whom to expect, so a node that dies before its first request is detected |

A zone fence is one number: the lowest view version with which that zone's controllers get a zone lease. A zone that returns catches up and resumes. There is no zone incarnation and no step that lifts a fence.

## One confirmation round is unsafe

The starting design says that a confirmation from a voter's earlier boot does not count. The leader may not know of the restart, though. The exhaustive exploration gives this shortest counterexample for a single round:

1. Voter 0 confirms, and restarts.
2. It recovers from voters 1 and 2, which do not have the fence yet, and grants.
3. Voter 1 grants too, and voter 2 confirms.

| Option | Outcome |
|---|---|
| Recover only from the store | Safe with one round. But with the store down, two controller restarts in turn would stop a zone's media |
| Voters report the boots of the peers that they served | Not built. Boot IDs are random and have no order |
| A second round that finds the same boots | Built. The quorum then applied the fence at one instant, and every later recovery intersects it. It costs one round trip, inside the wait for the lease |

The exploration runs the real voter, holder and confirmation code through memoized transitions, with relative times so that time is unbounded. With one restart and two rounds it visits 354,584 states per lease in 2 s; before using the voters' symmetry and packed map keys it was 1,025,144 states in 21 s. With two restarts and three rounds it visits 36,038,154 states per lease, with no violation. It also finds the violation at a drift of 3%.

## Timing

Suspecting earlier than the lease's end minus the fence's latency gains nothing and adds false fences, so the timeout is 80% of the lease. The lease is 400 ms instead of the design's 500 ms, because re-homing over home links needs the rest of the 1 s target.

| Fault | Simulation, 200 seeds: crash to new assignment | Real processes on a shared 32-vCPU AMD EPYC VM |
|---|---|---|
| Forwarder | 321 to 429 ms, median 372 ms | Freeze p50 485 and 534 ms, p99 704 and 823 ms (`forwarder-crash.yaml`, two seeds) |
| Zone | 9.07 to 10.12 s | 10.0 s to the expiry (`node-faults.yaml`) |

A freeze is measured in capture time, so it is shorter than the assignment plus the handshake. Connecting to a successor during the wait for the lease can gain at most the 190 ms between a node becoming late and its expiry.

## What the simulation missed

10,000 seeds with 361,813 faults, 120,885 node fences and 1,061 zone fences showed no violation. Every simulated fault ends, though, and recovery was checked only afterwards. An independent check on real processes then found four faults that never failed over while they lasted:

| Fault | Why nothing suspected it | Change | Failover now |
|---|---|---|---|
| A zone sends but receives nothing | Its requests kept arriving | A holder asks for its remaining lease plus 2 s, and voters backdate a short request | 11.6 s |
| A gateway loses only the global controllers | It renewed its lease | It complains about itself, through the zone controllers | 6.7 s |
| A zone loses only the global controllers | It renewed its zone lease | The leader fences a zone that it has not reached for one zone lease | 21.3 s |
| Gateways cannot reach a forwarder | After its fence it registered as the emptiest, and got the next meetings | Its name is quarantined | 2.2 s, from 17 s to over 60 s |

The two zone faults are now simulation tests that require a fence during the fault. Another 10,000 seeds (from 200001) then had 363,494 faults, 109,420 node fences, 1,808 zone fences and no violation.
