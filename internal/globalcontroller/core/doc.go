// Package core makes the global leader's decisions, without I/O.
//
// A [Leader] lasts for one term. Its caller passes in requests, reports and the
// time, calls [Leader.TakeEffects] after each of them, commits every [Write] under
// the leader epoch and reports the commit. No change is visible to a gateway before
// that. If a write to the global group fails or times out, the caller discards the Leader and
// starts a new term, whose leader epoch invalidates all writes in flight. For a shard, see [Leader.SuspendShard].
//
// # Forwarders that clients do not reach
//
// A forwarder is unreachable if two admitted members have sent it nothing for 2 s, and no other client has either, or
// if it has two members and no connected transport for 10 s. Its meetings then move, it gets no new ones, and its
// /readyz fails until a client reaches it.
//
// If no client has ever reached the process, and two of those members then connect to another forwarder, it is excluded
// until it restarts. A new global leader tests it with one more class. Otherwise a whole class may be behind one
// firewall, so it is excluded for 30 s. At most about half of the forwarders are, and never the last one. A class
// without media tries each idle forwarder once, also beyond that half.
//
// A forwarder that some clients reach is not excluded. A single meeting leaves it if most of its members with media
// there, and at least two, complete no handshake for 10 s. The meeting tries each forwarder once per outage, which ends
// after 30 s without such a report. If a member connects elsewhere, the meeting avoids the tried ones for those 30 s,
// and then while others have room. Fewer members who keep retrying try each of the meeting's forwarders in turn. A
// meeting on one forwarder gets a fallback for them, in another home zone if one has room. The other members stay where
// they are. A fallback that a member does not reach either is replaced, or joined by another if somebody uses it. Such
// changes are at least 30 s apart, doubling up to 10 minutes, once that member has tried each other home zone.
// A drained or lost fallback with members gets a successor
// at once.
package core
