// Package placement decides which forwarders carry each meeting. It has no I/O:
// the caller supplies time, load reports and member counts, and stores the result.
//
// Load reports are seconds old, and most of a class arrives after its first
// member, so a [Fleet] never ranks forwarders by their reports alone. It adds the
// members who have joined since the report and the growth that it expects: see
// [Load].
//
// # Load estimates
//
//   - Present load is the reported load, corrected to the current member counts. It decides whether a member of a
//     running meeting can be admitted.
//   - Imminent load adds the growth that the meeting's join rate supports. It decides the refusal of new meetings,
//     moves and overflow.
//   - Reserved load adds all members up to the expected size. With the imminent load, it decides which forwarder gets a
//     meeting.
//
// The leader learns sizes and growth from about the last 200 meetings of its term.
//
// # Reserves
//
// Usable capacity is the capacity less failover_reserve. Two kinds of load bypass a forwarder's limit for joins, so the
// leader bounds them.
//
//   - Relays of split classes, which a forwarder cannot refuse: Half of failover_reserve, at the cost of six members
//     per relay. Further classes move as a whole.
//   - Members who re-home or move, and may fill a forwarder beyond its capacity: The join level falls below 1, to the
//     utilization up to which the other forwarders can fill while the fleet's total fits its capacity.
//
// For 1 min after a failover in a nearly full fleet, the join level counts the lost capacity: running meetings may grow
// to the size that the whole fleet would admit, and the survivors shed enhancement layers. If joins were being refused,
// that starts after 3 s and ends when the forwarder is back. New meetings never use the reserves. If more fails than
// they cover, the lost forwarders' members degrade in order, and the others keep their base layers.
//
// Every assignment carries the base reserve and the join level, and a forwarder applies the newest that it has seen.
// When either changes by 0.02, the leader rewrites one assignment of each forwarder.
//
// # Refusals
//
//   - New meeting: Imminent load, slow growth and due schedules leave less usable capacity than a margin of half a
//     class, or more while many classes grow, or 10,000 writes wait for the store. Load beyond one forwarder's usable
//     capacity counts against the others, so a restarted forwarder takes running classes first. Only present load
//     refuses a meeting that is pinned to an overflow zone.
//   - New member of a running meeting: Its forwarders refuse it, and no other has usable capacity for that member, or
//     for the whole class once the bound on relays is reached. Expected growth never refuses one.
//   - Re-homing: The forwarders themselves refuse. The leader adds more of them whatever their reports say, then
//     cancels a move in progress, and then uses a drained forwarder that still runs.
//
// A refusal has the code overloaded and a random retry interval of 0.7 to 2.1 s. The interval grows to between 4.7 and
// 14 s while the overload lasts. For half that interval the meeting's owner repeats the refusal to students who retry,
// unless a member joins or leaves or the assignment changes. Re-homing and refusals for a pinned zone keep the short
// interval.
//
// # Unstable forwarders
//
// A forwarder that registers again after a fence, or that was starved, gets load only if no other has room. That lasts
// 30 s, and doubles with each further failure up to 8 min. While the fleet needs its capacity, only the 30 s of a starved
// one apply. A restarted process has no such history.
//
// # Planned moves
//
// A move commits the old and new forwarders together, switches each client at a keyframe, and drops the old forwarder
// once it confirms that it has stopped. A client has 4 s to switch. Up to three of its offers restart that time, as
// does each one that the forwarders cannot serve. The leader logs each move with its reason.
//
//   - drain moves everything, about 500 Mbit/s at a time. It also moves a meeting whose only forwarder some members do
//     not reach, once for each of them, with a backoff of 30 s to 10 min.
//   - hot moves everything off a starved forwarder at once, if necessary into the others' base reserve. It moves a
//     quarter of the load of one that has shed layers for 3 s without relief from balancing. It moves a class whose
//     member is refused once the bound on relays is reached.
//   - consolidation reunites a meeting of up to 50 members that spans forwarders and has stopped growing.
//   - balance moves such meetings within the zone off a forwarder above both 72% and 1.13 times the zone's mean, and to
//     any zone off one above its usable capacity.
//
// Consolidation and balancing leave out meetings that grew in the last 4 s. Consolidation moves nobody to or from a
// fallback for unconnected members, and releases an empty one. A forwarder that sheds sends its reports directly to the
// leader. A starved one gets no new meetings for 30 s. One forwarder in 20 is relieved at a time, and none while over a
// quarter of the others shed without being overfull. No move starts unless its load fits elsewhere. Balancing and
// refused members send a forwarder no further class while a fifth of its capacity is moving there.
package placement
