# The simulator charges the leader and the store

## Problem

Flow mode passed runs in which one call of the leader took 4 s, and its store committed any load in 25 ms.

## Options

| Option | Assessment |
|---|---|
| Charge the measured real time | A seed would no longer determine the run. Calls without any work took up to 65 ms beside the simulator's garbage collector |
| A fixed cost per call | Blind to scans, which were the problem |
| **Count the work, and price each unit** | Built. `placement.Work` counts the visits of forwarders and meetings. A scan elsewhere in the leader is not charged |

Each simulated gateway and term has the production commit queue. Its groups wait for one thread. Packet mode is not charged, because its few members load neither.

## Costs

All are from AMD EPYC VMs unless stated. The profiles cover 8 s of about 3,000 joins and 1,500 new meetings per second on real processes, in two runs on a nearly saturated VM.

| Work | Cost | Source |
|---|---|---|
| A write of the leader | 30 µs | Profile: `submitWrite` took 0.23 and 0.34 s for about 14,000 meetings, plus the building of the assignment |
| A call | 12 µs | Profile: the rest of `term.update`, about 0.85 s, over an estimated 60,000 calls |
| A visit of a forwarder, and of a meeting | 16 ns, 400 ns | Least squares over the 4.3 million calls of a simulation with 12,000 forwarders, on shared cores |
| A meeting at the start of a term | 8 µs | `BenchmarkLargeFleet`: 5 to 10 µs, without decoding |
| An operation of the store, of which a commit has at least three | 25 µs | One group saturates at 12,000 to 16,000 commits per second with 2.5 million members, on a Xeon VM. The profile's apply goroutine alone needs about 12 µs |
| A group | 45 µs | The apply goroutine was 9 points busier with 36 committers than with 15, on that VM |

The store's cost is cautious for small stores: with 20,000 members, even a throttled leader committed 10,600 per second.

With nearly these costs, the loss of a zone at five times the fleet was charged 3.2 s, and really took 4.2 s. That run now fails.

## A wrong model

The model refused commits during an election as overloaded, which cost a client 1.5 s. A real gateway gets an unknown outcome and retries after 50 ms. This showed when flow mode began to judge `join_acknowledgement_p99_ms`.

`TestDistributeJoinsWithStaleReports` is sensitive to any change of timing. With reports 10 s late, the fullest forwarder had 1.12, 1.21 and 1.28 times the mean on seed 1 with three variants of the model, against a bound of 1.25. See [expected-size-collapses](bugs/expected-size-collapses.md).
