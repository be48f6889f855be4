// Package simulator runs a scenario on a whole cluster in virtual time. A seed determines the run.
//
// The global leader, the gateways' meetings and the forwarders are the production code. The
// store, failure detection, the routing of joins and the forwarders' CPU are models.
// RunPackets adds the load generator's clients and the promise checker. RunFlows has
// members without media in their place, and reaches the size of a school day.
//
// # Models
//
//   - Global leader: Production code: placement, moves, overflow zones.
//   - Gateway: Production code for each meeting: roster, admission, re-homing. Its CPU is unlimited, and the routing of
//     joins is a model.
//   - Forwarder: Production code: budget, registry, relays and event loops, on a model of its CPU.
//   - Clients: With packets, the Go client under the load generator and its link emulator. In flow mode, a model that
//     joins without media, resumes, changes, chats, moderates and leaves, and checks each acknowledgement against the
//     store.
//   - Store: A linearizable model. A commit takes 25 ms, and an election 0.8 s. In flow mode each shard has a capacity,
//     behind the production commit queues.
//   - Leases: A model. A node that is killed, paused or stalled is fenced after three quarters of its lease. A killed
//     zone is silent after 0.5 s, and expires with its lease.
//   - DTLS: A model with the flights, sizes and retransmissions of a handshake. ICE and SRTP are real.
//
// It injects kill of a forwarder, a rack, a gateway, a zone or the global leader, pause of a node or a rack, slow_disk
// of all controllers (a commit takes two delays longer), rolling_restart, cpu_throttle and delay_load_reports. Any
// other fault gets a note, and makes a run with packets invalid.
//
// # The CPU model
//
// Each forwarder has cores_per_forwarder event loops, or one, each on its own core. A loop's calls of its socket take
// the time of the work that they stand for.
//
//   - A sent message, and each of its datagrams: 3.6 µs, 1.7 µs.
//   - A received datagram: 2.55 µs.
//   - A handshake, which shares the core equally with the loop: 2 ms.
//   - A round after a wait; --cpu-factor does not multiply it: Twice the previous round's work, at most 0.25 ms.
//
// A throttle limits all loops together, and the forwarder must measure it, as in the bench. Garbage collection and the
// copies between the loops of one forwarder cost nothing.
//
// # Random overload
//
// The scenario random-overload lasts 40 s, and is drawn from the seed:
//
//   - Fleet: 2 to 5 forwarders with 1 to 8 loops, at a CPU factor of 6 to 16. A quarter have an egress limit.
//   - Demand: 1 to 5 times the capacity, in classes, galleries and lectures that arrive within 3 to 15 s.
//   - Overflow zone: In a third of the seeds. Its start succeeds, fails once or always fails.
//   - Camera surge: In two thirds: 90% of the members turn their camera on within 0.5 to 3 s.
//   - Faults: Up to two: a kill, or a throttle to 50 to 90% of the recent usage for 10 s.
//
// A seed passes if it breaks no promise, also where its faults exceed the failover reserve.
//
// # Flow mode
//
// Members hold only the reservation of their layout. The report judges the criteria that need no packets, and lists the
// others. A forwarder reads a throttle as its CPU quota. Idle meetings and forwarders stop their clocks, so quiet hours
// cost little.
//
// The leader and the store each work in order, at costs from real processes (journal/control-costs.md). Over 1 s of
// queued work at the leader is a violation. These metrics exist besides those of the bench:
//
//   - full_forwarder_count: Forwarders that had to refuse a member. --policy least-loaded on herding.yaml shows herding
//     here.
//   - overloaded_forwarder_count, peak_forwarder_utilization: Forwarders that reported more reserved load than
//     capacity, and the highest ratio of the two, without throttles.
//   - unserved_viewer_count, undrained_viewer_count: Members without a running forwarder at the end, and members on a
//     forwarder whose drain timed out.
//   - leader_busiest_second_ms, leader_longest_call_ms, leader_takeover_ms: Real time that the leader computed, with
//     the pauses of the simulator's garbage collector.
//   - charged_leader_ and charged_store_busiest_second_ms, _delay_ms: The most work that arrived in one second, and the
//     longest queue, in virtual time.
//
// # Keeping a seed repeatable
//
// Code that the simulator runs takes time, timers, goroutines and randomness from a system.System. Where the order of a
// map has an effect, it iterates with package ordered. Anything that a forwarder reads from its machine enters through
// forwarder.CoreOptions. TestSeedDeterminesHistory in internal/loadtest/simulator compares two runs of one seed.
package simulator
