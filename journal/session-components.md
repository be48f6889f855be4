# Components of a session

## Problem

`engine.session` had 105 methods in 27 files, from ICE consent to layer allocation. A method's receiver said nothing about the state that it changes.

## Decision

Each job has a type with its own state and methods: `connection` and `consentState` (ICE), `association` (DTLS), `publishing` (uplink), `rtcpChannel`, `downlinkRepair`, `viewing` (tiles), `sendQueue`, `sessionBatching`, `bandwidth`, `succession` (moves), `statusReporter` and `feedbackMonitor`. The session keeps 25 methods: its lifecycle, the dispatch of datagrams, the service and its prefetching.

All but `publishing` are stored by value, in the order in which a service needs them, and point back to the session as slots and uplinks do. They still read each other's fields, so the split names the owner of each field and does not enforce it.

| Option | Why not |
|---|---|
| Components with their own allocations, or behind interfaces | A dependent cache miss for each, in every service |
| The session as an argument instead of a pointer in each component | It saves 64 prefetched bytes, but every call names the session twice |
| Hot and cold arrays | At most a part of the 3.7% that [waits for prefetches](loop-overheads.md#not-built) |

A pointer in a cold component can add a cache miss: each RTCP packet called two address methods, which would have loaded it. `followOrigin` therefore tests the session's own fields first.

## Result

Two simulations printed identical metrics, shifts and freezes before and after: a school of 504 sessions with a killed forwarder, address changes and 12 times the CPU cost, and 30 small meetings on the links of `home-population.yaml`.

`BenchmarkLoop` ran in six alternating pairs on one core of a busy, shared VM. The median ratio of the pairs was 0.92 for `class` (0.80 to 1.09) and 0.99 for `gallery` (0.96 to 1.26). That noise would hide a change of a few percent.
