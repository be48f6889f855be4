# Open bugs and leads

The README's "Known issues" lists every open bug that has been shown. `bug-*.md` has each bug, fixed or open. This file has what model testers and developers suspect but have not shown, and what nobody has tested.

## Seen, not diagnosed

- Probably a regression: in one run each of `hot-forwarder-multicore`, 331 sessions had low enhancement, against 6 on 476af7e (acceptance-runs.md). Start with the fan-out limit and keyframe-bursts-shed-layers.
- A soak with two loops, a 300 ms round trip and link outages reported 3 packets out of order across two transports, and a frozen microphone. Its harness may explain both.
- Seed 2102 of the lesson model gets `removed` where the model expects `banned`.
- `simulate scenarios/unstable-links.yaml --packets --scale 0.5`: an address change during a WebSocket's handshakes costs the Go client that connection's whole timeout. After an outage in which its forwarder was killed, that left a viewer without media for 9 s (seed 4010). Two such changes delayed a join to 5.2 s (4021). `random-overload` 991199 has 2 freezes. Seeds repeat only on one binary.
- A healthy leader resigned once just after its partition had ended (`failover/resignation.go`).
- After 70 s without controllers and gateways, media once returned 7.6 s after their restart. The recovery of 28 s did not recur in 30 runs.
- The evictions on a starved machine did not recur in 7 small runs (bug-unexamined-violations.md).
- With far more runnable threads than cores, `TestLargestTransactionCommitsBesideFullGroup` and `TestReadReturnsEveryPageOfOnePrefix` reached etcd's timeout, and `audio_loss.test.js` and `video_switch.test.js` failed once.

## By reading

- An owner gateway whose clock is behind by more than `event_retention` writes events that expire at once.
- A global controller that starts with a slow clock delays expiry by that error until its restart. It logs a warning.
- An audit record is deleted if an attempt applied and its internal retry is then refused (`admin/audit.go`).
- An owner of 476af7e ignores `Head.Continuation`, and would leave a very large `end` half applied.
- After one full disk, a member may exit each time its log regrows (`store/disk_reserve.go`).
- A quota alarm fails each term's start, so leadership would move every second (`globalcontroller/run.go`).
- Shed connections, also without a token, defer every expiry for up to 2 minutes (`gateway/refusal_period.go`). `acquireSlot` trusts a join's `resume` flag (`gateway/connection_slots.go`).
- One unenforced path lifts the limit on demotions in every zone (`failover/complaints.go`).
- `isSuperseded` is never cleared, so a node whose name was briefly reused gets no more meetings.
- A lost zone takes 3 of 9 witnesses, so nobody holds a witness lease until the next committee.
- An `admit_all` that is retried across two takeovers admits those who arrived between them.
- `path_monitor.js` counts ticks, which a hidden tab slows down. In Go, a rate-limited chat delays `Change` and `Leave`.
- `drain --node N --undo` prints "takes meetings again" while N's zone is drained.

## Tests and promises to revisit

- A marked simulator case accepts further violations of checks 8 to 11 beside its own, and `knownbug` does not pass `-seed` and `-scale` to its child process.
- `TestRFC8867/pause-and-resume` and `decline-and-second-collapse` must meet their criteria on seed 1, but fail on 7 and 5 of 16 seeds. Any change of the engine's timing can fail them until their bugs are fixed.
- Fixes have changed these statements: an absence policy's `end` spares the next class's lobby; an early start keeps the previous bans until the scheduled time, and needs a newcomer, action or chat message; a gateway's meetings get a new owner after about 1.7 s instead of 1.6 s.

## Not tested by an independent tester

- The latest repairs: missing store entries, the early start of lessons, the spreading of assemblies, a paused leader's commands, screens over two relays, forwarders that only one client reaches.
- Connection slots, unequal lease settings, the restore hold, and failover with mixed versions.
- Clients near the limits on ICE-TCP, microphones and RTCP; schedule quotas.
- A step of the wall clock on real processes; retention over days; stores above 1.3 GB; a real systemd or container engine; saturated gateways; full scale.
