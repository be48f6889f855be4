// Package lease implements the node, zone and witness leases as state machines
// without I/O, and their authenticated datagram format.
//
// A forwarder or gateway holds a node lease from its zone's controllers. A zone
// controller holds a zone lease from the controllers of all home zones, and
// grants no node lease that outlasts it. Voters keep no disk state: they learn
// fences from a [View] of the store. While its controllers do not answer, a
// forwarder holds a lease from a committee of other forwarders, the witnesses.
//
// Safety assumes only that the rates of any two clocks differ by at most
// [MaxClockDrift]. Every method takes the caller's own monotonic time, and no
// two machines ever compare timestamps.
//
// # Quorums
//
// Of n controllers, holding needs ceil(n/2) and fencing needs floor(n/2) + 1. Voters grant from memory over UDP,
// authenticated with the cluster key. A holder counts from when it sent its request, and a forwarder renews only while
// every event loop makes progress.
//
// A restarted voter assumes that it granted to everyone. It grants again once it has the fences, from a linearizable
// read or from enough peers: both others, for node leases. Its zone lease starts at a fifth of its length and grows
// with each renewal. A node without a lease gets none that is shorter than lease.node_duration.
//
// # Witnesses
//
// The leader stores a committee of 9 to 12 forwarders, divided among the home zones, with at most one per address. Its
// leases last 800 ms, and are renewed every 200 ms.
//
//   - Permit: Every 5 s, a forwarder gets the committee from the leader. The permit ends lease.outage_duration after
//     the store read that it came from, and no lease from witnesses outlasts it.
//   - Grant: A witness answers on its relay port, unless its view of the store has the forwarder as fenced. After a
//     start it grants nothing until it has a view, and assumes that it granted to everyone.
//   - Quorums: Of the n witnesses other than the forwarder, fencing needs ceil(n/4), and holding needs one more than
//     the rest: 3 and 7 of 9.
//   - Fence: A quorum of each stored committee has the fence, and its grants have expired. Without one, the leader
//     waits until the permit has ended or the forwarder has registered again from the same address.
//   - Change: A silent witness is replaced, unless no forwarder at all reaches the leader. The earlier committee stays
//     stored until its permits have ended.
//
// A lost zone of three takes a third of the witnesses, so no lease from witnesses can be held until the next committee
// has reached the permits, after at most 8.5 s (calculated). That matters only if a second zone loses its controllers
// meanwhile.
//
// A witness is known by its name and address, so another machine with that name confirms nothing in its place. On
// Linux, a second process with the same name and address does not start.
package lease
