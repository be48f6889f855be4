# The leader indexes its forwarders, and reassigns a zone in steps

## Problem

Each placement scanned the fleet, one call placed all meetings of a lost zone, and each gateway's new stream scanned all meetings.

## Changes

| Change | Effect by itself |
|---|---|
| A segment tree per zone holds the sums and the lowest loads. A search by branch and bound returns the scan's forwarder, which a property test checks | 37 visits per placement among 12,000 forwarders |
| The tree's leaves are sorted by capacity | With capacities from 1 to 2, 56 visits instead of 3,947. In the order of registration, each segment mixed small and large forwarders, so its bound excluded nothing |
| A loss or a new reserve changes at most 1,000 meetings per call, while under 4,000 writes are pending. Each completed write continues it | New meetings are no longer refused behind 10,000 pending writes |
| Consolidation skips forwarders without a split meeting | About 115,000 fewer visits every 0.5 s |
| Assignments are indexed by their committed owner, and incarnations by name | The last row below |

A heap per zone was not built: a search filters at one of three horizons and ranks at another. Sampling would have changed the placements. Slicing a loss by node would write a meeting twice if it lost both its owner and its forwarder.

The meetings of expired nodes now choose in the order of their member counts, as those of abandoned nodes did, instead of their loads.

## Measurements

`go test ./internal/globalcontroller/core -run '^$' -bench LargeFleet -benchtime 1x`: thread CPU time on two shared AMD EPYC vCPUs, three alternating runs, with 115,000 meetings on 12,000 forwarders.

| | 1806749 | 5d81c28 |
|---|---|---|
| All calls of the storm | 11.8 to 17.0 s | 2.2 to 3.3 s |
| Its longest call | 36 to 45 ms | 13 to 20 ms |
| Longest call when a sixth of the fleet expires | 3,338 to 3,475 ms | 26 to 32 ms |
| Start of a term | 0.98 to 1.11 s | 0.54 to 0.59 s |
| First messages for 180 gateways, and the first tick | 8.4 to 9.4 s | 0.05 to 0.12 s |

No change aimed at the start of a term, so that difference is unexplained.

## Still linear

- The restoration of the assignments, which [no longer delays a term's start](term-start.md).
- A meeting that fits no single forwarder sorts the eligible ones.
- Each tick visits all forwarders a few times, and each second visits the due schedules and all meetings.

## The writes of a step

`BenchmarkLargeFleet` times only the core. The term also encodes and queues each write under the same mutex, for [about 30 µs](control-costs.md), so a step of 1,000 meetings held it for 30 ms more. A call now requests at most 250 writes. The first call of a zone's loss still lists and sorts its 38,000 entries, which is most of its 19 to 33 ms (six runs on four busy vCPUs; one more, beside other tests, took 50 ms).

Only a completed write continued the backlog. After 1,000 steps without a write, such as a repeated abandonment of moved meetings, it waited for an unrelated one, and so did every later failover. Each tick now continues it (`TestTicksContinueReassignmentWhoseStepsRequestNoWrite`).

In a simulated loss of a zone with 115,000 pairs on 12,000 forwarders, the longest call took 37 and 40 ms of real time, and 13 ms at a fifth of that size. That scenario has no shards and starts 5,750 meetings per second, so the modelled store admits 43% of its sessions late or never, and the leader has 1.1 s of queued work at the loss. Both figures were the same before this change. The longest call was 27 ms then, so this measure, which omits the term's part, shows no gain.
