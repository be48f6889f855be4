// Package checker finds violations of the service's promises in the history of a load test.
//
// It judges what the clients and the store's log recorded, and shares no selection or ordering
// logic with the servers.
//
// # Violations
//
// safety_violation_count sums checks 1 to 9 and 13, and promise_violation_count all of them.
//
//   - 1: Saved only once acknowledged. An acknowledged request lacks its effect in the store's log; a stored change has
//     no request, or a refused or already applied one; a version contradicts real time; a member sees an uncommitted
//     change.
//   - 2: Roster survives any crash. An acknowledged version or chat message is missing, the log goes backward, the
//     final read differs from the log, or a member is removed while connected or evicted without an outage of its link.
//   - 3: Members see the same roster. Equal versions differ, a version decreases, chat is repeated, skipped or
//     reordered, or a member is outdated for over 5 s outside gateway outages.
//   - 4: Exactly one assignment. An epoch names two sets, decreases or was never committed; a transport leads to an
//     unassigned forwarder.
//   - 5: Stale forwarders never deliver. A packet captured after the commit that omits its forwarder arrives, or a
//     client accepts one after learning of that commit.
//   - 6: In order, no duplicates. The sender's sequence number does not increase at the delivery interface, or among a
//     forwarder's first transmissions; SRTP's replay filter discards a packet that the link did not duplicate and the
//     client did not request; two open transports carry overlapping ranges of a source; repair is 1% of the bytes on
//     clean downlinks, or on clean uplinks.
//   - 7: Switches only at keyframes. The top layer changes between two complete pictures with no keyframe after the
//     first.
//   - 8: Redirect or explicit refusal. A join has no answer in 5 s outside gateway outages; a fourth redirect;
//     re-homing is refused while at most one of three or more forwarders is lost, or while a forwarder is below 90% of
//     its cores and of its egress limit. A fault's target is lost until it has run for 10 s after the fault. A
//     throttled one has no reserve until 1 s plus load_report_delay_ms after the throttle.
//   - 9: Never below the base layer under overload. A reference tile freezes or is suspended, and no link, fault or
//     move explains it. The check needs neither pinning nor an egress limit. Or a forwarder withholds a tile
//     for overload while another member, whom it also degrades, keeps one that is earlier in the documented order.
//   - 10: Layers fit within 2 s. A downshift takes longer.
//   - 11: Overflow within a minute. A probe meeting renders over 60 s after the start request or the first refusal for
//     capacity; a node of the zone runs before the request.
//   - 12: Sent layers fit within 2 s of feedback. In the 500 ms that start 2 s plus the viewer's base RTT after a
//     reduction of check 10, the layers that enter the link exceed the capacity of check 10 at any moment. Packets
//     count, so a picture need not complete. sent_layer_violation_count is their number.
//   - 13: Media stays in its room. A packet of another room arrives that was captured over 500 ms after the opening's
//     acknowledgement and before the closing request.
//
// A gateway outage lasts from a fault of a gateway until that fault ends. If the gateway stays down, or a whole zone
// was killed, it lasts fault_exclusion_ms.
//
// A link is clean if, during a whole session without a fault or an address change, it lost, dropped and reordered
// nothing and its queues stayed under 100 ms. Package score defines the explained freezes of check 9 and the shifts of
// check 10.
//
// The store's log carries the time at which the bench saw each commit, so check 5 is blind for the few milliseconds
// before that. Without the log, on an existing cluster, checks 1 to 5 compare the clients' records only with each
// other.
package checker
