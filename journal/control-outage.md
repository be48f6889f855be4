# Media without controllers

## Problem

`control-outage.yaml` had no smooth session and a freeze of 16.6 s. A forwarder's lease came only from its zone's three controllers, and theirs from all home zones.

A forwarder cannot tell dead controllers from its own isolation. Whoever it asks instead must also be able to veto its failover, so every design trades media during an outage against failover after a mass failure.

## Designs

| Design | Outcome |
|---|---|
| The leader replaces dead voters through a joint configuration | Built, [compared](#the-comparison) and removed |
| Standby voters in the zone's own forwarders, under the zone lease | Not built. Media would stop with the zone lease, 9 s after the outage starts, which a restart of the store nearly takes. The zone lease could then not be shortened |
| A node lease as long as the outage | Needs no code: `lease.node_duration`. Every failover then takes that long |
| A committee of witnesses across the zones, beside the unchanged node lease | Built |

## Choices within the committee

- **A quarter fences, and the rest plus one holds.** With majorities, losing half of the forwarders would block their failover. With all needed to hold, one dead witness would end the protection. A third failed on paper for zones of 3 and 1 forwarders.
- **Permits end.** Without a time limit, a committee that is lost for good would block failovers forever. The limit is the longest outage that media survives, and also the wait after a restore, whose backup may lack the newest committee.
- **Witnesses are names, not incarnations or addresses.** A restarted witness can confirm again, so a power loss of the whole fleet delays nothing, also with `--relay-port 0`. One confirmation round suffices, because its first view is no older than its new incarnation.
- **A forwarder gets its seat before it is stored.** Otherwise it would learn of it at its next poll, up to 5 s later, and a fence would wait for that.
- **The trigger is an unanswered renewal**, not a short remaining lease. A late timer on a busy forwarder would have asked for grants, and each grant delays a failover by up to 800 ms.
- **A zone fence spares the forwarders that hold from witnesses.** Otherwise a zone without controllers would still be evacuated.

## Results

| Check | Result |
|---|---|
| Exhaustive: 5 witnesses, one restart, 1% drift | 790,614 states, no violation; it finds one at 3% |
| Simulation of both outages for 12 s, 40 seeds | No forwarder lost its lease |
| Simulation, crash to new assignment, 40 seeds | 319 to 423 ms, median 377; 321 to 429, median 372 without witnesses |
| The same for a zone, with a zone lease of 5 instead of 10 s | 4.6 to 5.1 s; before, 9.1 to 10.1 s. A partition between zones now moves meetings from 3.2 s on, instead of 7 s |
| `control-outage.yaml --scale 0.5`, its own seed, 8 cores of a busy VM | All 454 smooth, no violation; invalid, because the generator was 14 ms late |
| 1,500 random seeds from 1000, and 10,000 from 700000 | No violation |
| `control-outage.yaml`, seeds 607 and 608, 32 idle vCPUs | Both pass, with every session smooth |
| Seeds 16401 to 16412, 16 cores of a busy VM | 16403, 16407 and 16412 pass. 16402 is valid and fails: before any fault, one mobile link's estimate fell from 1,074 to 924 kbps, which suspended a thumbnail for 833 ms. The other 8 are invalid, with the generator 27 ms to 3.5 s late, and have no violation |

## The comparison

Commit `eea8f2e` adds voter replacement, and `c9834ce` removes it. Once one of a zone's controllers has been silent for 0.5 s, the leader stores three standby voters, forwarders of other zones. A forwarder holds its lease from a majority of either set. A fence needs a majority of both, until the permits of a superseded set have ended. Every forwarder polls the leader without a pause, to learn of a replacement in time. It ran in the exploration and the simulation, not in real processes.

Replacing one seat at a time was dropped on paper: a controller's single confirmation does not survive its restart, so a mixed quorum would need the second round too. Keeping the controllers' own lease under a permit would stop media whenever the leader is lost for that long.

The figures are from `TestCompareOutageDesigns` at `d74d853`, with 60 seeds, 3 zones and 9 forwarders. A pause is the time without a lease, in steps of 100 ms.

| Fault | Witnesses | Voter replacement |
|---|---|---|
| Two controllers of a zone, 1 s apart | No pause | No pause |
| The same, together | No pause | Each forwarder of the zone pauses for 0.2 s on average |
| Every controller and gateway, for 6 s | No pause | Every forwarder pauses for 6.1 s |
| Forwarder killed: new assignment, median | 371 ms | 389 ms |
| The same in a zone with one controller: successor, expiry | 3.7 s, 7.6 s | 3.7 s, 7.6 s |
| Zone killed: successor at the median, longest expiry | 1.13 s, 5.1 s | 1.13 s, 8.1 s, when a standby voter died with the zone |
| 8 of 9 forwarders killed: successor, median | 4.21 s | 4.24 s |
| The same: expiry | When they restart, or after 60 s | 4.24 s |
| Random faults: forwarder-seconds without a lease, stored configurations | 3,671, 142 | 4,189, 590 |
| Polls per second with 2,400 forwarders (calculated) | 510 | 6,000 |
| Exploration of one change of seat, with a restart | 825,866 states, no violation | 792,285 states, no violation |

Both explorations find a violation if the leader ignores the earlier set. That case was new for witnesses too.

The first comparison had one real win for replacement: after the loss of most forwarders it moved meetings in 4.2 s, and witnesses in 60 s. That led to [abandoning](zone-loss.md) a fenced forwarder, which took 4.6 s, and 4.2 s once the leader stopped waiting for witnesses that do not poll. What remains is that the assignment names the dead forwarder for longer, which only keeps a mute marked as pending. `lease.outage_duration: 0s` avoids that too, so replacement stays behind no switch.

## Resuming in place

| Run | From the voters' return to the lease |
|---|---|
| Simulation, every control node down for twice the permit, 30 seeds | At most 0.52 s, with no forwarder fenced |
| Real processes, no witnesses, two controllers down for 3 s and for 8 s | 0.44 and 0.23 s from their start |
| The same, every control node down for 4 s and for 8 s | 0.95 and 0.78 s, of which the store's election took 0.5 s |

## Why 8 cores are too few for the scenario

The guess was the product's start-up cost, above all the resident heaps of 384 MB in 9 processes. These are runs of seed 12201 on one 8-vCPU VM.

| Run | Generator's delay at p99 | Smooth |
|---|---|---|
| The first on a new VM | 152 ms | 59% |
| The second, without resident heaps | 19 ms | 100% |
| The third, as the first | 15 ms | 100% |
| The fourth, under `perf` | 45 ms | 99% |

So the guess was wrong for a VM whose memory has been touched, and the first run cannot separate the heaps from that. Media and the generator take 62% of the cores. In the 5 s after 18 processes restart, idle time falls from 38% to 17%, and to about zero for 3 s, which is more than the 1% of the run that a p99 allows. Of all CPU time in those 5 s, TLS handshakes take 6.4%, serving the new WebSockets 3.4% with its share of those, dialing 2.7%, the heaps 2.1% and package initialization 0.5%. Most of it is 960 clients that reconnect, half of it in the generator, and in production each process has its own machine. Nothing was changed.
