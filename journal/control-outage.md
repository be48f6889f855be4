# Media without controllers

## Problem

`control-outage.yaml` had no smooth session and a freeze of 16.6 s. A forwarder's lease came only from its zone's three controllers, and theirs from all home zones.

A forwarder cannot tell dead controllers from its own isolation. Whoever it asks instead must also be able to veto its failover, so every design trades media during an outage against failover after a mass failure.

## Designs

| Design | Outcome |
|---|---|
| The leader replaces dead voters through a joint configuration | Not built. It needs a leader, so it cannot help when every control node is down, and the change takes longer than a lease of 400 ms |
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
