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

## Recorded costs of failures

| Failure | Effect | Time |
|---|---|---|
| Forwarder killed, paused, stalled or cut off from its zone controllers | Its meetings move and their viewers freeze | New assignments after 0.33 to 0.42 s, or 0.15 s if its process has crashed |
| Forwarder that can send but not receive | The same | About 0.7 s more |
| Forwarder that renews its lease, but that gateways, forwarders or clients cannot reach | See [partial failures](../internal/failover/doc.go) | 3 to 5 s, or 9 s for clients, and [34 s](../README.md#availability) if only their packets are lost. A relay that has never answered adds 5 s |
| Node stalled for under about 0.3 s | None, or a pause. It keeps its state | The stall |
| At least 3 nodes, and over a third of a zone, silent together | Their media pauses, and resumes in place if they return | Fenced after 4 s |
| Gateway | Media continues. Clients resume on another gateway, and nobody leaves a roster | New owner after 1.6 s (1.52 to 1.64 s, simulated) |
| Gateway that reaches its zone controllers but no global controller | Its meetings accept no change until they have a new owner | About 7 s |
| Gateway that cannot reach the store, forwarders or other gateways | Its meetings get other owners. Without the store, it also refuses API requests and is not ready | 3.2 s for forwarders and 7.6 s for the store, in one run each |
| Global leader that most gateways cannot reach, that cannot reach the zone controllers, or whose decisions are blocked | It transfers the leadership | Up to 7.5 s (simulated) |
| One zone controller | None | |
| Two or three controllers of one zone | Media continues on [leases from witnesses](../docs/guarantees.md#witnesses). The zone gets no new meetings, and its gateways' meetings get owners in other zones | A forwarder that fails meanwhile is [abandoned](../docs/guarantees.md#leaving-a-node-before-its-lease-expires) when its clients report silence, after about 1.2 s (calculated) |
| Every gateway | Media continues, and the main tile [follows the speaker](../docs/protocol.md#downlink-packets) | At once, or after 4 s if they stop silently |
| Every controller and gateway | Media continues. Nothing else works | Media pauses after 50 to 60 s, until a zone's controllers return |
| Global leader | Media continues. Joins and failovers wait | New leader after 0.5 to 0.8 s |
| Store quorum, or all global controllers | Media continues. Joins and changes get a retryable error, except on [shards](../docs/shards.md#failures) that run. Failed nodes are not replaced | Until the quorum returns. After a partition of 58 s, 0.7 s more |
| Zone cut off from the others for under 3.2 s | Its media continues. Its joins wait | The partition |
| Zone lost, and its clients' connections closed | Its meetings [move](../docs/guarantees.md#leaving-a-node-before-its-lease-expires) as their members report silence | Freeze p50 0.8 to 1.0 s, or up to 1.2 s if it had the global leader (simulated) |
| Zone lost silently | The same, once a client's forwarder and gateway are both silent | Freeze p50 1.3 to 1.4 s, [longest 2.4 s](zone-loss.md#the-tail-of-a-silent-zone). A newcomer that tried two lost gateways joined after 8.9 s |
| Zone cut off from the others for longer | Its meetings move. This needs three home zones | Media stops after 4.5 to 5 s |
| Every process killed | Each earlier incarnation is fenced when its machine registers again | Service 2 to 10 s after the restart, median 3.4 s, on starved 4-vCPU VMs |
| Zone that can send to the others but not receive | The same | About 6 s (calculated) |
| Zone that reaches the other zones but not the global leader | Its media continues and its joins fail, until its meetings move | About 11 s (calculated) |
| Half of the home zones cut off from the other half | Media continues everywhere | |
| More than half of all home zones' controllers lost | Media continues on leases from witnesses. Gateways close their connections after 5 s, because no zone can tell this from being cut off | Until half of them run |
| Over three quarters of the witnesses lost within 60 s and not restarted under their names, or cut off from the global leader | Meetings move as usual, but their assignments keep a fenced forwarder, which cannot be told from one that is cut off. A mute stays pending meanwhile. Stopping most of a fleet, or replacing it under new names, has this effect too | Up to 60 s after the fence, or after the start of the leader's process if that is later |
| Slow disk of the store's leader: `fsync` takes over 50 ms, and 4 times as long as on a quorum of other members | It transfers the leadership, at most once a minute | 0.7 to 2.7 s with `fsync` at 150 to 900 ms |
| Slow disks of most store members | Joins and changes take longer. That causes no transfer or demotion | Until the disks recover |
| Full disk of a store member, or of all | The member exits, and restarts on its [reserved space](../docs/store.md#disk-space) | As for the global leader |

The times to new assignments are from 200 seeds each of the simulation, with 20 ms between zones. The others are from real processes on one 32-vCPU AMD EPYC VM shared with other work, with synthetic clients on emulated home links. [Media](../docs/media.md#failover-and-planned-moves) has the figures of browsers.

| `galemeet bench scenarios/...` | Runs | Violations | Fault freeze p50 | Longest |
|---|---|---|---|---|
| `node-faults.yaml`, seeds 12202, 12203, 16001, 16002 and 16004, on 8 cores. Seed 16003 was [invalid](zone-loss.md#results) twice | 5 | 0 | 478 to 520 ms | 2.8 s |
| `control-outage.yaml`, seeds 607, 608, 16402, 16403, 16407 and 16412, on 16 or 32 cores | 6 | 1: a thumbnail was suspended for 833 ms before any fault | All sessions smooth | |
| `forwarder-crash.yaml`, first version, seeds 7301 to 7305, on 28 cores | 5 | 0 | 463 to 531 ms | 1.3 s |
| `overlapping-faults.yaml`, on 8 cores | 1 | 0 | | 2.6 s |

These runs detected a failure 0.06 s sooner than the present version. In the last, all controllers and gateways also crash at once and restart after 1 s.

An idle forwarder process uses about 0.004 cores, and the controllers and store of a zone of 400 use 0.6 together.

## Tests of the guarantees

| Test | Covers | Command |
|---|---|---|
| Exhaustive exploration | Every interleaving of renewals, confirmations, voter restarts and recoveries for 3 voters, for the node and zone leases, for 5 witnesses, and for changes of the committee, voters and durations | `go test ./internal/failover -run NoInterleaving`; `-restart-count 2 -round-count 3` takes 6 minutes and over 8 GB |
| Seeded simulation | The real lease, failover, placement and roster state machines, under loss, delay, duplication, partitions, partitions from one role, pauses, 1% drift, crashes and deposed leaders. The store and the roles' I/O are models | `go test ./internal/failover/failovertest -run Random -seed-count 10000 -timeout 2h`; add `-first-seed N -seed-count 1` to repeat one |
| Liveness | The same simulation, with one or two lasting partitions of a node or the leader from one role, also one-way: service returns within 10 s or 20 s, and no other node is fenced. Relays and proxy streams are not modelled | `go test ./internal/failover/failovertest -run ServiceReturns -seed-count 500` |
| Nonces | Three forwarders with one key that all resume without a lease to stop them, and a fourth from a deposed owner | `go test ./internal/forwarder ./client -run 'Nonce\|Adoptions\|TransportID'` |
| Keys | No log at debug level and no store file has a client's key, after a failover, a drain and a change of owner | `go test ./client -run UseRealCluster` |
| Lost zone | A class moves although the zone lease lasts an hour | `go test ./client -run LostZone` |
| Store faults | Killed processes with stale, empty, corrupt and full disks. One test shows the loss without the catch-up | `go test ./internal/store/recovery` |
| Store outage and restore | A class with real clients, while all global controllers are down | `go test ./client -run StoreOutage` |
| Independent record | Real processes under random faults, outages and a restore: rosters, assignments, order, lessons and downlink nonces, from the clients' side | `go test ./internal/promisecheck -timeout 30m -args -faults 20 -seed N`, also with `-relays` or `-power-loss` |
| Faults under load | Real processes and clients, with every promise checked | `galemeet bench scenarios/node-faults.yaml` |
