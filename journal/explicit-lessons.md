# Explicit lessons

## Problem

A meeting ID had one roster, whose owner guessed from six time windows which lesson a join, a ban or an `end` was meant for. Over 40 bug notes concern those guesses. A schedule's identity was its start, so a move could not be told from another period (bugs/short-period-inherits-bans.md).

## Where lessons are separated

Only the chosen option was built; the others were rejected by reading the code.

| Option | Result |
|---|---|
| One roster, which switches between stored lesson IDs | A late lesson and the next one's arrivals still share it, so some rule must evict one of them |
| One assignment with several rosters | The owner could resolve every join alone. But a forwarder knows one set of members per assignment, and a move needs one confirmation per forwarder, so both protocols would need a second level |
| **One assignment and one roster per lesson**, keyed `MEETING/LESSON` | Placement, forwarders, fencing and the store treat the key as opaque and are unchanged. Only the routing of a join is new |

The global leader resolves the first join at each gateway, in the call that was already needed. Later joins follow the cached route, and the owner checks them with the same pure function. A mismatch costs one rejected proxy frame and one call. The leader's answer is final, so clocks that disagree cannot make a join loop.

A resume names its lesson. One that does not, as the earlier protocol allowed, goes to the roster that has its session.

`end` resets a scheduled lesson and keeps its ID. A final `end` would lock a class out after one wrong click, and a new ID would invalidate the tokens that name it.

**Given up.** Members no longer pass into the next lesson at its start; the page offers it. With a token that names no lesson, somebody who opens the link again in the last 5 minutes reaches the next lesson, and the page offers the previous one.

Letting an added schedule adopt a running unscheduled lesson was first rejected, because that lesson would have two IDs. lesson-model.md has the design that avoids this.

## Cost of a join

`BenchmarkDurableJoins` at 2,000 joins/s for 8 s, three alternating runs, with all processes on 4 vCPUs of a busy 32-vCPU VM. It joins unscheduled meetings at their owners, so it measures neither the entry gateway's routing nor a resolution.

| | Gateway cores | Global controller cores | p50 | p99 |
|---|---|---|---|---|
| Before | 1.23 to 1.36 | 1.09 to 1.12 | 14 to 26 ms | 39 to 351 ms |
| After | 1.25 to 1.32 | 1.04 to 1.16 | 22 to 29 ms | 93 to 336 ms |

## Lobby

There were two lobbies: connections, and stored entries without departures. Now a record has the version intervals of its last four waits, and both the teacher's list and `admit_all` are functions of a version. One interval is not enough: a listed student can time out and return before a delayed request arrives. Naming the participants in the request fails because lists stop at 100.

A departure costs one more record write. A closed tab stays listed for the member timeout, like a member.

## Restrictions

Seven flags became one `Restriction` per kind, with its authority. `IsLiftedByTeacher` remains, because a participant's role is unknown before its first join. The mute that a student may undo is no restriction: `stop_audio` is an event, which `StopVersions` already orders against delayed requests.

## Optional protocol fields

`compact_hands` and `fragments=1` stay optional. A client that follows the released protocol may lack both, and making them mandatory gains users nothing. The guess of a missing `lobby_version` after a takeover is deleted.
