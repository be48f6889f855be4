# Lessons as instances of a meeting ID

## Problem

A roster lived from a meeting's first join until it had been empty for 10 s, or 10 minutes with restrictions. `end` cleared only the lock, `mute_all` and the admissions of the present members. A student who had left earlier stayed admitted, and passed the next lesson's lock and lobby. Mutes and bans leaked the other way, and a mute did not count as a restriction, so 14 s of an empty room erased it. A portal could prepare nothing, because a meeting did not exist before its first join.

The options below were weighed by reading; only the chosen ones were built.

## Ending a lesson

| Option | Result |
|---|---|
| Delete the meeting at `end` | The deletion waits for every forwarder and for the leader, and refuses joins meanwhile. It also forgets the ended sessions that make retries idempotent |
| Rewrite every record at `end` | Up to 5,000 members, 5,000 former members and 5,000 bans in one transaction |
| **A lesson number in the head and in each record** | One head write makes all older decisions void. Records of the first version have number 0 in both, so they keep their decisions with no migration |

The end of a lesson ends its batch, so no draft has decisions of two lessons.

The first implementation committed the end of every lesson before the meeting's deletion, as a marker for an attendance archive. That is one more commit per meeting, and a meeting could not begin to close while the store was down. The archive goes by time and needs no marker, so an empty lesson is now ended by a commit only if waiting students keep the meeting alive.

## Getting a schedule's policy to the owner

A new meeting skips the roster's load, so a policy in its own key would add a store round trip to each first join. A call to the leader at each lesson's start has the same cost for reused meetings. The leader therefore copies the nearest schedule into the assignment, and rewrites the assignment when that changes, at most 200 meetings per second for changes that the clock causes. The owner strips it before the assignment goes to forwarders.

The policy is applied as ordinary moderation actions in the commit of the first join, which gives it audit events. Until then joins are checked against it without a write, so that a change of the nearest schedule has nothing to undo.

Starting a new lesson under a teacher who stays was rejected: a moved start time would reset that teacher's lobby and bans in the middle of a class.

## Chat

The gateway recognized a retry by the highest request ID. A rate-limited message that was retried after a later one was therefore acknowledged and dropped. Messages now have their own IDs, and the browser sends them one at a time.

Chat in the roster's commits would survive a failover, but would stop with the store, put children's messages on disks and in backups, and add an estimated 1,700 commits per second at one message per member in 5 minutes. It stays in the owner's memory. One durable bit per lesson says whether there was any chat, so that a failover marks a gap only then. That bit is written after the first message is relayed, so a crash within that one commit leaves a gap unmarked.

## Reload

A browser cannot tell a reload from a closed tab in `pagehide`. A new session after each reload would split the attendance row and fail once the token has expired, so the page saves its counters and resumes the same session with a new transport. The cost is that a closed tab now ends as `expired` after the member timeout; its sources are turned off at once.

## A wrong picture after fast paging

A slot's newest CSRC was taken as proof of its source. After the subscriptions A, B, A it is not: A's picture may be from the first subscription, with B's keyframe in flight. With 250 ms of signaling delay and two cameras of one color each, the old rule showed both members under the other's name. A source that returns to a slot before another was seen there now waits 1 s.

## 3,000 hands

`BenchmarkRaisedHands`: real processes and WebSockets without TLS, two gateways, on 8 reserved cores of a shared 32-vCPU AMD EPYC VM that also read all 3,000 sockets. Each figure is one run's slowest round until the last acknowledgement.

| Design | Time | Notes |
|---|---|---|
| Each acknowledgement encodes its own delta | 2.1, 2.0, 2.4 s | One run had 486 refusals |
| One delta per version, sent before each acknowledgement | 1.1, 1.5 s | The members' entries still add up to about 900 MB. One later run lost its proxy stream, and three were stopped by the runner's time limit without a result |
| The same, and `compact_hands` | 0.41, 0.30, 0.35, 0.28 s | One more run was stopped by that limit, while the benchmark still joined its members one by one |
| **All deltas grouped by payload, then the acknowledgements**, without `compact_hands` | 1.17, 0.58, 0.92 s | |
| **The same, and `compact_hands`** | 0.18, 0.26, 0.34 s | |

The wrong guess was that a shared payload is enough. A proxy stream merges only consecutive messages with one payload, so alternating deltas and acknowledgements sent the delta once per client and overflowed the stream's 256 MB queue. Broadcasts to clients at different versions had the same flaw, and now share the grouping.

Sending the acknowledgement before the delta would have hidden the bytes from the measurement, but a client that is behind its acknowledgement asks for a snapshot, and 300 KB still occupy a 1 Mbit/s link for 2.4 s.
