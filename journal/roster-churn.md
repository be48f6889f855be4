# Load tests send microphones, hands, chat and moderation

## Problem

A session makes about 20 roster changes in 45 minutes (an assumption), and each is a commit. No scenario had any but camera toggles, so the benchmarks measured a fraction of the store's load.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the actions live | A stream of fixed size per session, drawn on demand | Lists in the plan: a school day has about 100 million actions |
| An action while the previous one is unanswered | Omitted | Queued: the clients' queues would prolong every overload. The price is that a slow store lowers the offered load |
| How a stored change is explained | By the member's request, the host's, or both in either order, on the checker's own model of the protocol | One request with the member's whole state, as before: a mute changes that state, and can share a commit with the member's change |
| Chat identity | A digest of sender and text | The server's message ID, which would not reveal an altered text |

Flow mode keeps no history. It checks each acknowledgement against the store's model, and does not check what the other members see.

## What it found

Seed 9 of 12 of a packet simulation had a chat message that shared a commit with its sender's leave. It was acknowledged at the sender's last roster version, at which the store did not have it. The acknowledgement now names the commit.

## Baselines

Real processes on an idle 32-vCPU AMD EPYC VM, one run each, with the [bounded commit queues](store-overload.md).

| Scenario | Result |
|---|---|
| `durable-changes.yaml --scale 0.15`: 1,500 joins and 2,900 changes per second | Meets its criteria: joins 62 ms and changes 41 ms at p99, on 12 control cores |
| The same at `--scale 0.5` | Invalid, and fails: the machine is saturated, the generator is up to 6 s late, and 63% are not admitted in time |
| `closure-day-twentieth.yaml` | Invalid, and fails: the generator is 60 ms late at 6,700 sessions and 5 s at 42,000. 44,430 sessions are admitted, and 3,684 evicted. Forwarders take 10.7 cores and control nodes 8.2 |

The twentieth's start, 1,250 joins per second for 40 s, is five times as steep as the closure day's. The generator did not recover after it either, so idle transports must become cheaper before this scenario says anything about the store. Two members were removed while the late generator still recorded them as connected ([causes](overload-violations.md)).

| Simulation, flow mode | Result |
|---|---|
| The closure day without roster churn or [costs](control-costs.md) | Fails: 136 of 1,446,548 sessions are not admitted within 5 s. It takes 28 minutes and over 14 GB |
| `closure-day-twentieth.yaml --control-factor 20`, which stands for one store | Fails: 38% are not admitted in time, and joins take 50 s at p99 |
| The same with `--control-factor 5`: a store and a leader that are four times as fast | Fails only on 0.07% late admissions. Joins take 487 ms at p99, and changes 467 ms |

`closure-day.yaml` and `school-day.yaml` have not run at full size with roster churn. The school day gave no result within 10 minutes at `--scale 0.01` on one shared core; without churn, all of it took 21 minutes. [simulator-speed](simulator-speed.md) has the causes.
