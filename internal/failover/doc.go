// Package failover decides, on the global leader, when a node is fenced and
// when its meetings can safely be reassigned.
//
// [Machine] is the state machine, without I/O. It turns the zone controllers'
// suspicions into a fence, has the fence committed, collects the voters'
// confirmations and waits until their last grants have expired. It keeps no
// durable state of its own: a new leader resumes from the fenced records in the
// store. [Driver] connects it to the store and the zone controllers.
//
// # Steps of a failover
//
//  1. Two voters report a node that has been silent for the length of its lease, or that keeps asking without getting
//     one. One missed renewal suffices if a gateway of the zone has since found its port closed. After repeated long
//     gaps between renewals, a voter waits for up to 6 leases, so an overloaded machine gets slower failovers instead
//     of false ones. galemeet_zone_controller_suspicion_timeout_seconds shows the current value.
//  2. The global leader commits the fence, which is final. The node registers again under a new incarnation, with no
//     meetings.
//  3. A quorum of voters confirms twice, in the same boot, and reports the time left of its last grants. For a
//     forwarder, a quarter of the witnesses confirm too.
//  4. When those have expired, with the drift margin, the leader commits the new assignments.
//
// A node whose name has registered again from the same address is fenced without the delay for many silent nodes.
//
// # Partial failures
//
// A node reports each failed path through its zone controllers. While a gateway reports a forwarder, all gateways probe
// it. After 2 s without any answer, however late, the leader acts, if another node can take over:
//
//   - From a meeting's owner to its forwarder: The meeting gets an owner that reaches it.
//   - From a gateway to several forwarders that others reach and to the other probed ones of their zones, to the store
//     or to other gateways: It is demoted: it keeps its lease and its clients, and its meetings get other owners.
//   - Between two forwarders: The meetings that span both make a planned move: off the one with more failed relays, or
//     else onto one or off both. Placement avoids the pair for 5 minutes.
//   - From a forwarder to most members of a meeting: That meeting moves.
//   - From all gateways to a forwarder: No command can stop it, so it is fenced if it has meetings.
//   - From a gateway to the leader: It cannot learn of a demotion, so it is fenced. If most gateways reach only other
//     global controllers, the leader resigns instead.
//
// Media continues while no gateway reaches any forwarder. The exception is a mute or removal that stays unconfirmed for
// 5 s, which gets its forwarder fenced. The roster tells a meeting's new owner whether one is unconfirmed. Other fences
// and demotions come in one batch per role and zone in 10 s. Such a node gets no meetings until 30 s after its last
// failure, doubling up to 8 minutes.
//
// These failures complete the table of docs/guarantees.md:
//
//   - Forwarder that can send but not receive: Its meetings move. About 0.7 s more.
//   - Gateway that reaches its zone controllers but no global controller: Its meetings accept no change until they have
//     a new owner. About 7 s.
//   - Gateway that cannot reach the store, forwarders or other gateways: Its meetings get other owners. Without the
//     store, it also refuses API requests and is not ready. 3.2 s for forwarders and 7.6 s for the store, in one run
//     each.
//   - Global leader that most gateways cannot reach, that cannot reach the zone controllers, or whose decisions are
//     blocked: It transfers the leadership. Up to 7.5 s (simulated).
//   - Two or three controllers of one zone: Media continues on leases from witnesses. The zone gets no new meetings,
//     and its gateways' meetings get owners in other zones. A forwarder that fails meanwhile is abandoned when its
//     clients report silence, after about 1.2 s (calculated).
//   - Zone that can send to the others but not receive: Its meetings move. About 6 s (calculated).
//   - Zone that reaches the other zones but not the global leader: Its media continues and its joins fail, until its
//     meetings move. About 11 s (calculated).
//   - Over three quarters of the witnesses lost within 60 s and not restarted under their names, or cut off from the
//     global leader: Meetings move as usual, but their assignments keep a fenced forwarder, which cannot be told from
//     one that is cut off. A mute stays pending meanwhile. Stopping most of a fleet, or replacing it under new names,
//     has this effect too. Up to 60 s after the fence, or after the start of the leader's process if that is later.
//   - Slow disk of the store's leader: fsync takes over 50 ms, and 4 times as long as on a quorum of other members: It
//     transfers the leadership, at most once a minute. 0.7 to 2.7 s with fsync at 150 to 900 ms.
//
// # Abandonment
//
// The leader can give a meeting a successor, and a new owner, without waiting for a lease. The old forwarder is then
// abandoned: the assignment keeps it as a leaving one until it confirms that it has stopped or its lease has expired,
// so it is not stale while it can send. Clients close their transport to it before they use the successor. The leader
// abandons a forwarder in these cases:
//
//   - Two of its zone's controllers have not answered for 0.5 s, half of all zones' controllers have, no witness
//     reports it as a holder, and most of a meeting's members there have sent report_silence, or all but one while a
//     newcomer waits: That meeting.
//   - It has missed its renewals for a whole lease, and its fence is being committed: All its meetings.
//   - Its fence is one node lease old and has not expired, or too few witnesses poll to confirm it: All its meetings.
//
// To the leader, a lost zone and one that is cut off look alike. Only in the first do clients lose their media, so a
// partition separates no members before its zone is fenced. A meeting with only its owner there gets another at its
// next join or resume.
//
// The others must not continue as a second group. A zone's controllers mark it as partitioned after a failed renewal of
// the zone lease, which takes 0.5 to 1 s, or after 1 s without a leader that half of all controllers hear from. Its
// gateways then send each client that reports silence to another zone. An owner that is in such a zone, or has had no
// leader for 2 s, sends all clients there once most leave their media unanswered. Media is never paused for that.
package failover
