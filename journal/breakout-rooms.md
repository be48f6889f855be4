# Breakout rooms

Teachers could form groups only with a second link per student. Nobody may see or hear another room, everybody should hear their group within 1 s, and a packet must cost no more.

## Options

| Question | Chosen | Rejected, without building |
|---|---|---|
| What is a room? | A number in the member's record. Opening is one commit | Child meetings: each opening is a join storm, and bans, attendance and the end need a second owner |
| Who enforces it? | The forwarder binds slots only to sources of the session's room, and has one speaker selector per room | Filtering subscriptions at the gateway: audio has none, and a new owner knows no subscription until its client resumes |
| Forwarders that disagree | A relay subscription names the room, and upstream refuses another one | The room in each relayed packet: a cost per packet |
| How does a forwarder learn the rooms? | One map in `SyncMeeting`, so publishers and viewers move together | A field in `Admit` and in `Publisher`: two commands, with a wrong state between them |
| Who may replay a message? | Each record keeps its last 32 moves, and a message its room | The current room: a reshuffled student would read the previous group's chat. A recipient list per message: up to 1,000 IDs |
| More than 1,000 participants | Refused | A continuation over several commits: a half-opened state |

## Mistakes

- A transport's `Commit` is sent before the flush that sends `SyncMeeting`, so a rejoining student would have started in the main room. `activateTransport` sends the rooms first.
- A packet log holds up to 2 s, and a screen's longer. A move therefore discards the publisher's log and resets the viewer's `admissionTime`. Those who move together wait for a keyframe too.
- The browser test killed the gateway that had served the page, and the teacher's download failed. Downloads now try the session's gateways.
- The first-frame metric gave 27 s to a student who joined a room without a camera, because it counted from the host's camera.

## Figures

Real processes with media on an idle 32-core AMD EPYC VM, at 8c10a363. All runs are valid and pass, with no violation. Times count from the host's request.

| Scenario, seed | Sessions | Audio, p99 and worst | First picture, p99 | Acknowledgement, p99 | Smooth |
|---|---|---|---|---|---|
| `breakout-rooms.yaml`, 7101 | 11,974 | 199, 269 ms | 611 ms | 83 ms | All |
| 7102 | 11,900 | 187, 241 ms | 568 ms | 70 ms | All but 1 |
| 7103 | 12,117 | 186, 267 ms | 593 ms | 68 ms | All |
| `breakout-faults.yaml`, 7101 | 273 | 182, 194 ms | 705 ms | 4,825 ms | 63% |

The last run's score is that of its partition, not of the rooms. The first guess had been that closes are late, which explains only the classes. Seed 7101 again, on real processes and four cores of a busy VM, all valid and without a violation:

| `breakout-faults.yaml` | Smooth |
|---|---|
| Unchanged | 48% |
| Without the rooms | 49% |
| Without the partition: the gateway and the forwarder still die during the rooms | 100% |

The isolated zone had the lecture, and so most of the viewers. Their media continued until the zone was fenced, 4.8 s after the start of the partition. The move to another zone then froze it for up to 2.3 s, most of it in resumes that were refused as `unavailable`. `fault_exclusion_ms` counts from the fault and had ended, and 1% of a run this short is under 0.5 s. Until the fence the zone could commit nothing, so its classes also returned from their rooms up to 5 s late.

Single runs on four cores of a busy AMD EPYC VM.

| Run | Result |
|---|---|
| `breakout-rooms.yaml`, simulation with packets, seed 7001: 500 classes, 12,138 members | No violation. The last member heard its room 258 ms after the host's request; the first picture took 561 ms at p99. The run fails `max_refused_session_share`: 4 joins took 5.1 to 7.7 s. They began before any room opened, and their cause is not known |
| The same after captions were added, seed 7202: 11,889 members | Passes, all smooth. The last member heard its room after 355 ms |
| `breakout-rooms.yaml` with `media_mode: none`, real processes, 12,077 members | No violation. Opening and closing were acknowledged in 46 ms at p50, 111 ms at p99 and at most 245 ms. Invalid: the generator was 26 ms late at p99 |
| `breakout-faults.yaml`, real processes, 260 sessions | No violation, with 407,281 observations of check 13. Audio after at most 252 ms. A member whose gateway was partitioned at the close saw the host 4 s late. Invalid: the generator was 10.6 ms late |
| One class of 60 on three forwarders, with a gateway and a forwarder killed; simulation, seeds 1 to 12 | All pass. Audio after at most 209 ms |

`BenchmarkLoop/class`, run alternately, suggested a regression: 6,535, 8,080 and 7,549 ns per picture before, and 8,444, 8,976 and 8,681 after. The VM has no instruction counter. Both binaries at once on one core get the same disturbances: six such pairs took 30.96 to 35.86 s of CPU time before, and 0.2 to 1.2% less after.

## Reservations

A reservation assumes `budget.SpeakerCount` cameras at the top layer per meeting, but each room has its own. In a simulation with `--cpu-factor 8`, rooms of two took a full forwarder from 0.68 to 0.98 cores while it shed layers. It now [stops the publishers' enhancement layers](full-cpu-admission.md#the-speakers-enhancement-layers) when they exceed the base capacity.
