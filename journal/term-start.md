# A term serves before it has restored its meetings

## Problem

A new leader built its placement model before its first answer, at 4.6 to 7 µs per meeting. With 115,000 meetings, that added 0.5 to 0.8 s to an election of 0.5 to 0.8 s. A leader that was elected during a shard's outage also placed new meetings as if that shard's had no load.

## Options

| Option | Assessment |
|---|---|
| A faster restoration | [Done before](meeting-shards.md#start-of-a-term). The rest is five hash maps and their cache misses, so it stays linear |
| Followers maintain the model | Not built. Each replica would pay for every member count. An assignment that a deposed leader still writes to an unfenced shard would have to undo decisions of the new one |
| **Restore on demand and in steps** | Built. It reuses the handling of a shard that is loaded late |

The earlier objection was that new meetings would be placed on a partial model. Two things answer it. A term still waits up to 200 ms, which restores about 40,000 meetings. And a forwarder's reported load now counts for each meeting that the leader may not have restored, which also covers an unread shard. It counts as demand of the forwarder's zone, and never as growth, or the first reports would start an overflow zone. Until those reports, a full forwarder can be chosen, and refuses.

Periodic work, failovers of whole nodes, the gateways' snapshots and the status wait for the last step, as they did before. A snapshot of a partial model would make each gateway verify its other meetings in the store. A core method that needs all meetings restores them itself, so a caller that does not wait is slow, but right.

## Measurements

`go test ./internal/globalcontroller -run '^$' -bench TermStart -benchtime 3x`: 12,000 forwarders and 8 shards, on two vCPUs of an AMD EPYC VM with a load average of 60.

| Meetings | Until the term can serve | Restoration afterwards |
|---|---|---|
| 11,500 | 87 ms | 15 ms |
| 115,000 | 61 and 148 ms; before: 526 ms | 0.59 s |
| 1,150,000 | 348 ms | 7.8 s |

The start still copies each shard's list of assignments and its member counts, about 0.25 µs per meeting with the garbage collection. Copy-on-write trees for both would remove that, at the cost of a tree lookup per commit.

## A deadline for the election

Raft's followers wait for a random 0.5 to 0.95 s, and as long again after a split vote. With the start of a term, that exceeds 1 s.

| Option | Assessment |
|---|---|
| A shorter election timeout | Not built: a leader whose `fsync` takes 500 ms would be deposed repeatedly |
| Faster ticks on one follower | Not built: the other follower refuses its pre-votes until its own 500 ms have passed |
| **One extra campaign per follower, 650 and 750 ms after the leader's last message** | Built. It starts with a pre-vote, and it also ends an early split vote |

From the kill of the global leader to its successor's term, in 30 kills per version: real processes side by side on four vCPUs of an AMD EPYC VM, three zones 20 ms apart, 20 meetings.

| | Median | p90 | Longest |
|---|---|---|---|
| Raft's timers alone | 0.70 s | 0.86 s | 0.94 s |
| With the deadline | 0.69 s | 0.73 s | 0.77 s |

The price is that a leader that sends nothing for 650 ms is always replaced, where it had about an even chance. With `fsync` at 400 to 600 ms on all members, all 1,000 sessions were still admitted. On a saturated machine, one election beside the loss of a zone took 1.0 s.
