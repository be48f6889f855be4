# The lesson resource

## Problem

A schedule was identified by its meeting and start, so a move was an addition and a deletion, and looked like another period. The only write replaced the whole record ([schedule-command-erases-policy](bugs/schedule-command-erases-policy.md)). A new leader decoded and sorted every schedule before it served ([schedules-slow-leader-failover](bugs/schedules-slow-leader-failover.md)), and the limit of 250,000 was a fifth of a large network's week.

Only the chosen options below were built. The others were rejected by reasoning.

## The ID

| Option | Assessment |
|---|---|
| A string that the portal chooses | `lesson_id` is a documented integer in attendance, webhooks and signaling |
| The time of creation | A portal that deletes and imports its timetable each night would invalidate every token |
| **The first start** | An import is idempotent, and old schedules migrate without a clock |

A moved lesson keeps its ID, so a new one at the vacated start takes the next integer. Tuesday's lesson can also move to Monday and expire before a portal adds Tuesday again, which would merge their attendance. A moved lesson therefore leaves a tombstone until its first start has expired. At first, each nightly import then added one more tombstone, because a lesson with the next integer counts as moved. A tombstone now keeps its start, and an addition at that start gets its ID back.

## Deleting a running lesson

Deleting the record would send latecomers to another lesson, without the bans. Refusing would break portals that delete and import. The record is therefore hidden from the API, and stays joinable until the lesson has no members. Only a deletion by start is refused, because it was half of the documented move.

## What an assignment carries

The first design had the current lesson with its neighbors, which rewrites every assignment at each bell. An assignment now has its own lesson with its neighbors. That tells its owner at any time whether its lesson is the open one, without the leader and without a write at the bell.

## The index

| Option | Assessment |
|---|---|
| Only the store, with a second key by time | Doubles etcd's keys. A list by time and prefix needs one read per distinct start, and a first join needs a read or a cache |
| Sorted slices in every replica | An insertion moves up to 10 MB at 1.2 million |
| **Copy-on-write B-trees in every replica** | A term or a list takes a clone, whose cost does not depend on the lesson count |

`BenchmarkTimetable` ran all real processes on 4 cores of a busy 32-vCPU AMD EPYC VM, with five kills per run:

| Lessons | Import | From the leader's kill to an answer | From a replica's restart to readiness | Leader's resident memory |
|---|---|---|---|---|
| 120,000, audit records in the store | 11 s | 0.47 to 0.97 s | 1.7 to 5.0 s | 0.4 to 0.6 GB |
| 1.2 million, the same | 168 s | 0.54 to 0.72 s | 37 to 56 s | 2.5 to 4.6 GB |
| 120,000, with the history database and checkpoints | 8 s | 0.52 to 0.95 s | 1.1 to 1.5 s | 0.3 to 0.5 GB |
| 1.2 million, the same | 69 s | 0.55 to 0.99 s | 12 to 18 s | 2.2 to 4.0 GB |

The machine's other load differed between the runs. The old mechanism had taken 1.3 to 1.8 s with 240,000.

The cost has moved to a replica's start, so a replica reports readiness only once it has its index. One that is elected before that still delays the term. Memory is the next thing to reduce: the index holds decoded protobuf messages, and the leader has a second copy of those that it wrote in its term. Their share of the resident memory was not profiled.

With 1.2 million lessons, `BenchmarkWeekOfSchedules` takes 8 µs to resolve a lesson and build its assignment's list, and 20 ms for each second's scan of 30,000 due lessons.

## Recorded runs of BenchmarkTimetable

| Lessons stored | Their import | Read or change one | List a school's 1,000 | Leader's failover | Leader's memory | A controller's restart |
|---|---|---|---|---|---|---|
| 120,000 | 8 s | 5 to 17 ms | 13 ms | 0.5 to 0.9 s | Up to 0.5 GB | Up to 1.5 s |
| 1.2 million | 69 s | 4 to 9 ms | 10 ms | 0.5 to 1.0 s | Up to 4 GB | Up to 18 s |

These are one run each of `BenchmarkTimetable` in `internal/gateway`, with all real processes on 4 cores of a shared AMD EPYC VM. Tokens took 3 to 5 ms for 30 participants, and about 60 ms for 3,000. A command adds 15 to 110 ms.
