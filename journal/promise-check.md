# The independent promise check

The check was made by a model that wrote none of the servers. Figures are from real processes on one 32-vCPU AMD EPYC VM shared with other work, mostly at idle priority with a load average of 40 to 250. That stretches every race, which helped; it also makes the durations upper bounds.

## Method

`internal/promisecheck` imports nothing from `internal/loadtest` and reads no server state. It hosts the Go client's engine, records every signaling message and every packet before and after the client's filter, and rebuilds the rosters from the messages. Each frame names its meeting, its publisher and its capture time.

Each meeting has a teacher who mutes, removes, bans and locks, and seven others who change state, leave, vanish and rejoin. All meetings use the same participant IDs. Clients are uncooperative: a viewer and a muted student publish the loudest audio, and a removed member keeps its transport for 8 s. Half of the clients open a new connection for each move, and the others are adopted. A long run without `-relays` has a seventh meeting, with 220 more members who have no media and only leave and rejoin, so that it gets previews and deferred deltas.

A fault is one of 12 actions on one of 13 targets, alone or in pairs: kill, kill with an empty or stale disk, pause, SIGTERM, and partitions in one or both directions from everything or from one role. A single fault of a redundant target must be survived while it lasts. The last step restores a backup that is 3 s old.

```sh
go test ./internal/promisecheck -v -timeout 30m -args -faults 40 -seed 2 -logs DIRECTORY
go test ./internal/promisecheck -v -timeout 30m -args -faults 40 -seed 3 -relays
go test ./internal/promisecheck -v -args -script kill:owner+pause:leader,restore
```

| Promise | Checked as |
|---|---|
| Saved only once acknowledged; survives any crash | Every roster that anyone saw has exactly the acknowledged joins, leaves, camera changes, mutes, bans and locks up to its version. A refused request has no effect, and one with an unknown outcome at most one. Versions follow real time. Nobody is evicted |
| Same roster | Equal versions are equal, none decreases, deltas have no gap, and everyone catches up after each fault. Members who vanish expire. All have the last write 5 s after the workload stops |
| Preview | It has its receiver, and a snapshot precedes any delta |
| One assignment; no stale forwarder | One set per epoch, and no packet captured after any client saw its forwarder omitted |
| Order and switches | Increasing frame numbers, layer changes only across a keyframe, and no replay of shown pictures on a new transport |
| Explicit refusal | With the store down, media continues and requests get a retryable error |
| Teacher controls | No banned or locked-out join. No packet of a viewer or a muted member. No packet to or from a removed member after 5 s without a fault |
| Isolation | A packet comes from the same meeting, and from the member that its source ID names |
| Restore | Members from before the backup stay, and versions and epochs still increase |

`TestReportInjectedViolations` shows that violations are reported. Promises 4 and 5 need emulated links and load, so they were checked with two new scenarios, `unstable-links.yaml` and `relay-faults.yaml`. A killed process keeps its page cache, so only `-power-loss` loses unsynced writes.

## Findings

| # | Fault | What clients saw | Cause | Fix |
|---|---|---|---|---|
| 1 | Gateways killed and restarted | An acknowledged member was evicted with `session_replaced` on its newest connection | One WebSocket reached the owner twice, and the late attempt replaced the live one | An equal connection sequence asks for a reconnection |
| 2 | All nodes killed | A new session was replaced by the participant's abandoned one | A gateway worked through the buffered joins of a closed socket for up to 10 s | A close cancels the join, and an older connection cannot replace a newer session |
| 3 | Owner cut off from the other gateways | Connected teachers expired after 15 s | Nobody reported the owner, and clients stayed on a gateway that kept refusing them | Gateways report it (7 s). The Go client tries the next gateway |
| 4 | A zone sends but does not receive | No service for as long as the fault lasted | Its renewal requests arrived, so it was never overdue | A holder that keeps asking without holding is fenced (12 s) |
| 5 | Owner, or its zone, cut off from the store only | No join, mute or ban for as long as the fault lasted | The lease does not depend on the store | The gateway names itself as a suspect (7 s; 21 s for a zone) |
| 6 | Forwarder cut off from the gateways only | Recovery after 17 s, 24 s, or not within 60 s | It was fenced, registered again as the emptiest forwarder, and got the next meetings | Its name is quarantined (2.5 s) |
| 7 | Forwarder of a split meeting killed | A client without positions got up to 8 pictures again | The new forwarder replayed a cached keyframe | A re-homed transport without positions starts only at a keyframe newer than its handshake. Skipping the cache once, at the handshake, failed in 3 of 4 runs: a relay supplies the old keyframe later |
| 8 | Restore of a backup from before a failover, in 2 of 13 restores | Packets of a forwarder that the newest epoch omits, captured within 0.1 s of it | The restored assignment was served under the new generation before the old leases had expired | A new generation serves nothing until they have |
| 9 | From reading: restore | | Member indexes above the backup's limit were issued again | Each generation has its own range |
| 10 | From reading: a control stream is replaced | | A buffered command of the old stream can follow the new stream's, with equal epochs | The forwarder refuses the old stream's commands |
| 11 | `unstable-links.yaml` | 6 of 139 downshifts took 2.1 to 4.9 s | Two competed with a TCP flow. One waited for a speaker announcement during a gateway's failover. At an RTT of 195 ms, tiles stayed suspended on an empty queue. A token bucket hid two, of which one exceeds its capacity by 2 kbps | Open. The estimator has changed since, and the scenario has not been run again |

A mute or a removal is acknowledged when it is durable, not when the forwarder applies it. While the owner could not reach the forwarder, a removed member's media flowed until the failover, for up to 5.3 s.

No run showed a lost or doubled roster write, two contents for one version, a forbidden source or a packet of another meeting. Most defects needed a partition from one role only, or a retry that overtook its first attempt.

After the fixes (commit 552b5ab), 7 runs with 30 random steps, 26 kills of split meetings' forwarders and 7 restores had no violation. A restore now takes 6 to 9 s. Finding 8 appeared in about one restore in seven, so that is weak evidence for its fix; findings 9 and 10 have no reproduction here. `relay-faults.yaml` met its criteria after fixes 1 to 6, in a run that was invalid by a generator delay of 10.5 ms.

An eighth run restored three times. The recorder knows only one window of lost writes and reported the others as violations, so it now refuses such a script. The second of those restores took 28 s, for a cause that was not examined.

Wrong guesses: two "wrong camera" reports and one "applied twice" were the recorder's. A request that is in flight during a restore applies before it, is lost, and applies again.

## The repeat after the last fixes

A second model that wrote none of the code repeated the check on commit 60a5870. The two runs shared 4 cores at normal priority. Their seeds were new, and each ran once.

| Arguments | Faults | Sessions | Requests | Packets | Violations |
|---|---|---|---|---|---|
| `-faults 25 -seed 93401` | 37 in 25 steps, then a restore | 1,985 | 12,536 | 986,282 | 0 |
| `-faults 25 -seed 93402 -relays` | 35 in 25 steps, then a restore | 378 | 2,278 | 173,419, of which 120,609 relayed | 0 |

- Both restores took 6.1 s. The slowest recovery took 11.8 s, after all forwarders were isolated and a zone controller was killed.
- A muted member's audio flowed for 16.8 s, while all gateways were cut off from the forwarders for about as long. No failover can end that fault, so the delay has no bound. Another mute was acknowledged after the backup, and the restore lost it.
- One recovery of 7.9 s looked like a lost subscription. The trace shows that the recorder's client sent its first subscription that late.

These runs cover promises 1 to 3 and explicit refusals. They have no overload and no emulated links, so they say nothing about promise 5, which still has [known misses](../docs/bandwidth.md).

Reading the changes from 7450ffe to that commit found one defect in promise 2. A move can be canceled. If a drain marked the forwarder as leaving again while the cancellation was being committed, the leader accepted the earlier stop confirmation. The owner would restart the meeting on that forwarder, and the next epoch omitted it without a stop or a fence. `TestIgnoreStopConfirmationWhileCancellationIsInFlight` fails without the fix (a5e1505), which the same model wrote.

Requiring the current epoch in a stop confirmation (35611e9) does not block a move. The reply carries the newer assignment, and the owner confirms again every 500 ms.

| Change to a test | Verdict | Why |
|---|---|---|
| The drain test ignores the order of an assignment's forwarders (866e2a5) | Loosened, then replaced | The order follows measured capacity, so the assertion was wrong. But it was also the precondition that the drained forwarder only relays. `TestForwarderWithoutMembersLeavesAlthoughOwnerMissedAnEpoch` now covers that case in virtual time, with a fake forwarder |
| The browser lesson, which kills a forwarder, runs at 8 frames per second instead of 30 (ce430ec) | Loosened, then limited to 2 cores | It changed the workload of a fault test. Machines with more cores use 30 again |
| The NAT rebinding and invalid token tests were deleted | Not loosened | Stricter tests replace them |
| A short backlog sheds only enhancement layers in the congestion test | Not loosened | The design changed, and the test asserts both stages |
| The scorer and the checker | Not loosened | Only names changed |
| The 17 given scenario files | Unchanged | They are byte for byte the originals |

## The repeat after the speed work

A third model that wrote none of the code read the product changes from 7a73250 to 1a51ea1, added the large meeting, and repeated the check. Each pair of runs shared 6 cores. The seeds were new, and each ran once and ended with a restore.

| Commit | Arguments | Faults | Sessions | Requests | Previews | Packets | Violations |
|---|---|---|---|---|---|---|---|
| 3a81077 | `-faults 14 -seed 77101` | 22 | 1,431 | 6,326 | 809 | 460,767 | 0 |
| 3a81077 | `-faults 14 -seed 77102 -relays` | 24 | 201 | 1,710 | | 112,272, of which 64,261 relayed | 0 |
| 1a51ea1, after the last fixes | `-faults 18 -seed 77103` | 26 | 1,702 | 7,146 | 918 | 696,740 | 0 |
| 1a51ea1 | `-faults 18 -seed 77104 -relays` | 30 | 290 | 2,088 | | 153,754, of which 101,003 relayed | 0 |

The restores took 5.9 to 6.3 s. The slowest recovery took 9.8 s, after all forwarders were killed and an owner was isolated.

| Finding | Evidence | Fix |
|---|---|---|
| After a broadcast to all members, a large meeting waited one heartbeat interval and then spread a deferrable delta over another. On a congested gateway that is up to 5.7 s by calculation, and rosters must converge in 5 s | From reading. In a unit test, 191 of 500 members had the change after one interval | 438e553 |
| A global controller allocated 4 GiB to advise huge pages, and exited at its start if the kernel refused the mapping, as on a small machine | From reading. Reproduced with `RLIMIT_DATA` | 8ff41ff |
| After a restore, resuming members of a large meeting also get a preview, so version 0 follows a higher one | The traces | None. Both clients ignore it, and the snapshot follows |

The same model wrote both fixes, before these runs.

These were only read, with no finding: a congested gateway's refusals and longer heartbeats, guaranteed admissions, starved loops, the repair of first packets, and the browser client. The runs have no overload, packet loss or browser, so they say nothing about promises 4 and 5 beyond explicit refusals. The barrier, relay bundles, handshake steps and shared log pages were read and also run. The placement policy, most of the bandwidth estimator and the AES assembly were not reviewed.

## The repeat after adoption, witnesses and lessons

A fourth model that wrote none of the code from cbde377 on read two safety arguments against the code, extended the recorder, and repeated the check. It also wrote the two product fixes below.

### The two arguments

| Claim | Read | Verdict |
|---|---|---|
| No nonce repeats with different bytes | Every caller of `SealRTP` and `SealRTCP`. Each input of an audio repair: the log entry, which is immutable once it has a payload, the mapping, joined frames, RED blocks, padding and the transport-wide number. RTX, copies and probes share one increasing counter. Both clients' `applyAdopt`, and a reloaded page | Holds. One burst cannot overwrite an audio record only because the audio log and the history both have 32 entries. The SRTCP index is not checked for a wrap, which takes months |
| Keys reach no disk or log | Every use of `Association`, and the log calls of the forwarder and the forwarding coordinator | Holds |
| No lease from witnesses outlasts the declared expiry | Permits of a deposed leader, committee changes, restarted witnesses, zone fences and the restore's hold | One defect, below. It still assumes that no two running witnesses have one name |
| A failover rarely waits 60 s | The same | It waits only if over three quarters of a stored committee cannot poll. The docs named a mass loss, and now also name a scale-in, a replacement under new names and a partition from the leader |

### What the recorder now checks too

| Promise | Checked as |
|---|---|
| No nonce repeats | The encrypted SRTP and SRTCP datagrams of the downlink: equal SSRC and index mean equal bytes, across all adopting forwarders. An adopting forwarder never uses a handshake's SSRCs. Half of the sessions lose 2% of their packets, which causes repairs and RED. The frames are too large to be joined |
| Media continues without controllers | `outage:zone-controllers` and `outage:control-plane` kill their target for 12 s. No steady tile freezes for 2 s |
| Lessons | One more meeting ends a lesson every few seconds. Nobody joins or stays in an ended lesson, or precedes its teacher. No setting is inherited and no packet crosses lessons. In the other meetings the lesson never changes |
| Hands | As for cameras, through the compact entries of a delta |
| No store without a bootstrap | `erase-and-restore` first runs all members with empty disks |
| Unsynchronized writes | `-power-loss` drops them at each kill |
| Restore | The 60 s for the recovery start after `lease.outage_duration` |

Chat, schedules, the lobby's settings, enforcement notices, API scopes and browsers are not checked. `TestReportInjectedViolations` now has 34 kinds.

### Runs

Real processes, mostly two runs on each 4-vCPU VM, which starved them at times. Random runs had 18 or 22 steps, both outages and a restore. Scripted runs repeated pauses, drains and partitions of forwarders, outages, or kills of all nodes.

| Commit | Seeds | Runs | Faults | Requests | Packets | Adoptions | Ended lessons | Failed runs |
|---|---|---|---|---|---|---|---|---|
| 8a39fb3 | 88002, 88136 to 88141, 88236 to 88241 | 13 | 385 | 111,682 | 9.7 million | 709 | 646 | 2: findings 3 and 4 |
| bef4475, before its rebase | 88136 and 88140 again, 88337 to 88339, 88341, 88436 to 88441 | 12 | 391 | 113,841 | 10.2 million | 574 | 761 | 1: finding 5 |
| The same | 88536 to 88541, 88636 to 88641 | 12 | 78 | 29,003 | 4.2 million | 7 | 257 | 0 |
| 5779084 | 88436 six times, 88736 to 88741 | 12 | 427 | 52,134 | 4.1 million | 140 | 670 | 0 |
| 6a40aa9 | 88936 to 88941, 89036 to 89038, 89041 | 10 | 309 | 99,979 | 8.7 million | 674 | 536 | 1: finding 6 |
| d1b2ac8, on the 32-vCPU VM | 88941 again, 89101, 89102, with 12 random steps | 3 | 82 | 29,652 | 2.6 million | 244 | 150 | 0 |
| 81daebd, on the same VM | 89201, 89202, with 8 random steps | 2 | 34 | 13,236 | 1.1 million | 31 | 74 | 0 |

No run showed a lost write, a stale forwarder's packet, a wrong order or a repeated nonce. Over 125,000 datagrams repeated an earlier one byte for byte.

| # | Finding | Cause | Outcome |
|---|---|---|---|
| 1 | From reading: a forwarder could hold a lease from witnesses after its expiry was declared | Any newer registration of its name ended the wait, also from a replacement or a cloned machine | Fixed in 8a39fb3: it must come from the same address |
| 2 | After two failovers in a row, the Go client ignored `adopt`, waited 1 s and made a handshake | It adopted only a transport that had connected | Fixed, with `TestAdoptAgainAfterSuccessorFailsBeforeItAnswers` |
| 3 | "Nonce reuse" | The recorder's. It took the handshake of finding 2 for an adoption, so it compared datagrams of two keys | It now follows the answers |
| 4 | A freeze during an outage, with an estimate of 50 kbps on loopback | The recorder's mutex spaced each burst. With a queue per session, that seed's large meeting had 1 suspension notice instead of 293 | Recorder fixed. Open: one such stall took an estimate from 7,655 to 68 kbps for 2.7 s, and a real receiver may stall too |
| 5 | A thumbnail froze for over 2 s, from 2.4 s before an outage | The VM stalled for about 0.9 s, and a nearly idle forwarder then suspended thumbnails although the estimates were high | Open |
| 6 | "Lesson without a teacher" | The recorder's. The teacher's unacknowledged join was in the students' first roster, and the teacher had then renewed the session | It now accepts a teacher in the roster of the student's own join |

A fifth model reviewed the recorder's three fixes.

| Finding | Verdict |
|---|---|
| 3 | Sound. An adoption's ID exceeds every ID that the client has offered, so it never equals that of an answer. No test went through this code; `TestOnlyAnAnsweredTransportMayUseTheSSRCsOfAHandshake` now does |
| 4 | Sound, and no check changed. It makes the receiver gentler, so the estimate's collapse after a stall no longer shows here |
| 6 | Loosened, then replaced. It accepted any teacher in the roster, also one that the end of the previous lesson had failed to remove. The teacher must now have had a join without an acknowledgement at that time |

Most recoveries took under 11 s. With `-power-loss`, whose file system runs in the busy test process, the store needed up to 20 s to start in the runs whose logs were kept, and one recovery took 47 s. One `kill:all` took 27 s and did not in 54 repetitions; in a case of 14 s, a class on a full forwarder refused joins because it could not relay. [Later runs](zone-loss.md#after-every-process-has-restarted) looked for the causes. Three mutes were acknowledged after a backup and lost with its restore.

### Promises 4 and 5

One run each of `galemeet bench` on commit 5779084, with seed 88901, on 8 cores of a busy 32-vCPU VM.

| Scenario | Result |
|---|---|
| `overlapping-faults.yaml` | Passed. The longest fault freeze was 1.2 s |
| `unstable-links.yaml` | **Failed.** One of 147 downshifts took 2,259 ms. On unimpaired links, one tile was suspended for 600 ms and one froze for 296 ms |
| `node-faults.yaml` | **Invalid**, with a generator delay of 15 ms. One source froze for 200 ms at four viewers, and 91.5% of the unaffected sessions were smooth instead of 97% |

None broke a check of promises 1 to 3. The causes of these misses were not examined.

## The repeat after abandonment and stored chat

A fifth model repeated the check with the recorder unchanged. Of the product it wrote only the fixes of [its review](lessons.md#review-on-a-running-cluster), before these runs. It also read [abandonment against promise 2](stricter-benchmark.md#abandoned-forwarders-and-promise-2). Each seed was new and ran once. The last four runs had a 4-vCPU VM each, and the first two shared 8 cores.

| Commit | Arguments | Faults | Sessions | Requests | Packets | Violations |
|---|---|---|---|---|---|---|
| fbb276a | `-faults 7 -seed 95101` | 12 | 1,724 | 7,367 | 642,771 | 0 |
| fbb276a | `-relays -seed 95102`, a script of lost zones | 13 | 394 | 1,724 | 148,964 | 0 |
| 7ce35a8 | `-faults 18 -seed 95201` | 28 | 3,784 | 17,613 | 1,322,847 | 0 |
| 7ce35a8 | `-faults 18 -seed 95202 -relays` | 27 | 671 | 4,086 | 316,081 | 0 |
| 7ce35a8 | `-faults 12 -seed 95203 -power-loss` | 16 | 3,302 | 14,746 | 1,113,155 | 0 |
| 7ce35a8 | `-seed 95204`, a script of lost zones and forwarders, then `erase-and-restore` | 18 | 2,776 | 12,248 | 1,050,977 | 0 |

The random runs also had both outages and a restore. In the last four, the slowest recovery took 11.7 s, a failover from a paused zone took up to 8.6 s, and the longest exposure after a moderation was 6.8 s. The runs have no chat, overload or emulated links, so they cover promises 1 to 3 and explicit refusals.

## The checker's readings

| Reading | Verdict | Why |
|---|---|---|
| Tiles are scored from the schedule | Kept | "Exclusions come only from the schedule." It is the stricter option: a late announcement counts against the servers |
| Check 10 omits a change that a fault interrupts | Made strict | The text omits only changes inside a fault exclusion |
| Check 10 does not require a tile to render in its first 2 s | Made strict | "Every reference tile renders." The subscription exclusion belongs to the conditions of smoothness, not to check 10 |
| A session admitted after its deadline counts only as refused | Kept, with a caveat | The format defines refused as "not admitted within 5 s, retries included", and a client that gave up at 5 s would give the same figures. The reading also lowers `admitted_session_count`, which has a minimum, and check 9 still covers these sessions. It was chosen after a result: in one overload run the share before the event is 0.992 with it and 0.947 without |
| Time before admission counts neither for check 9 nor as fault freeze | Kept | Check 9 is about "an admitted viewer", and a fault affects those with its target "on their media path". The wait counts as a refusal |
| A tile whose reference rises through other tiles' changes gets the subscription exclusion | Kept | The exclusion is "for the affected tiles", and the change comes from the schedule. Tiles whose reference stays get none |
| Check 9 is blind on links that lose packets | Made strict | Any loss within 3 s excused a freeze of any length, and a cable link at 0.4% loses a packet almost every second. Loss now explains only a freeze of up to 2 s that starts with it |
| Checks 3 and 8 excuse any control node's fault for all of `fault_exclusion_ms` | Made strict | That was 14 s even for one zone controller. Now only a gateway's fault counts, while it lasts |
| An eviction breaks no check | Made strict | The evicted client disconnects, so its expiry looked legitimate. `relay-faults.yaml` had 3 evictions and 0 violations |

Eleven recorded runs of the given scenarios were scored before and after the changes to checks 3, 8, 9 and 10, and no verdict changed. Check 9 still knows CPU load only for pinned or throttled forwarders.

## Where the synthetic client is easier than a browser

| Difference | Effect |
|---|---|
| It reads source positions, sends them when it re-homes, and discards duplicates by them | Check 6 at the delivery interface says little about a browser. This hid finding 7 |
| It re-homes in one round trip plus DTLS, with no new `RTCPeerConnection`, candidate gathering or decoder start | A browser's fault freeze and first frame are longer |
| A publisher starts at 1,600 kbps with all layers, and keeps its estimate across transports | A browser ramps up, so top layers return later |
| Its offer has one codec per section; Chromium's recorded offer has 20 kB. It sends no receiver reports | Gateways and forwarders spend somewhat less CPU |
| Only the speaker sends audio, and signaling bypasses the link's queue | Both are as the format specifies. A suspension notice reaches a real congested client later |
| It drops a tile at the scheduled end of its camera, before the roster says so | A slow roster costs no thumbnail time |
| Packets that are queued when a link slows down keep their old delivery times | A downshift looks faster by at most that backlog |

## The repeat after shards, lessons and the features

A sixth model, which wrote none of the product before, repeated the check. It wrote the three fixes below. Unless stated, runs are real processes on 4 vCPUs of a shared 32-vCPU AMD EPYC VM, mostly beside other tests on the same vCPUs. The product changed further between d40e4b68, the last commit checked here, and 86aee48b.

### What the recorder now checks too

```sh
go test ./internal/promisecheck -v -timeout 30m -args -features -shards 2 -changes -faults 16 -seed N
go test ./internal/promisecheck -v -timeout 30m -args -features -shards 3 -power-loss -faults 18 -seed N
```

`-features` adds four courses, a portal and a learning platform. Faults also hit a shard, its leader, the global group, the recorders and the TURN servers. `-changes` adds two shards and moves two store members during faults. Each operation is recorded as applied, refused or unknown, and must have one effect, none, or at most one.

| Promise | Checked as |
|---|---|
| Chat, private messages, breakout rooms | Each member gets exactly the messages of its audience, once, and in the teacher's order |
| Captions | The export has each acknowledged caption once, in its room. Nobody gets another room's |
| Polls | Stored counts and names equal the acknowledged votes, and a first vote is final. No event shows a hidden count or voter |
| Lobby | `admit_all` admits the listed visitor, and not one who arrives during the request. A removed one is told |
| Restrictions, audit | A ban through the API refuses the join, is stored, and has one audit record |
| Attendance | A read has every acknowledged join and end, or fails. At the end it has the members and nobody else |
| Webhook | Signatures verify, a repeated ID has equal content, and every session and recording arrives, although a tenth of the requests fail |
| Schedules | Titles behave as a register with one writer, across moves and failed requests |
| Recording | Only the teacher's audio and captions, none from a pause. Each loss of over 2 s has a gap. A caption amid recorded audio is in the playback |
| BigBlueButton API | A repeated `create` keeps the meeting, its attendees are right, and `end` ends it |
| LTI | A launch succeeds at most once, also when posted twice at once or after a fault |
| TURN | A member without UDP receives audio after each recovery |
| Shards, `cluster apply` | All earlier promises, during and after each change. The restore covers every group |

Not checked: PostgreSQL, S3, erasure, retention over real days, recorded video, media isolation between rooms (`breakout-faults.yaml` has it), and browsers. The new checks have no test with injected violations.

### Runs

| Commit | Arguments besides `-features` | Faults | Sessions | Requests | Feature operations | Result |
|---|---|---|---|---|---|---|
| e4399af4 | `-shards 2 -changes -faults 16 -seed 9410101` | 25 | 4,993 | 25,318 | 9,527 | **Failed**: finding 2. One tile also froze in an outage; its forwarder had suspended tiles 4 s earlier, at a load average over 100 |
| fc37f3da | `-shards 3 -faults 22 -seed 9410102` | 34 | 4,638 | 21,208 | 9,051 | **Failed**: finding 4 |
| f69b3c4d | `-shards 2 -seed 9410103`, a script of cut-off zones and gateways | 11 | 2,694 | 14,600 | 7,167 | **Failed**: finding 5. A teacher also expired before any fault, while the test process, at a low priority beside the soak, handled its messages many seconds late |
| 6e25e7ef | `-shards 2 -changes -faults 16 -seed 9410104` | 23 | 3,179 | 15,276 | 7,161 | Passed |
| d40e4b68 | `-shards 3 -power-loss -faults 18 -seed 9410105` | 27 | 4,572 | 19,409 | 8,591 | Passed |

| # | Finding | Outcome |
|---|---|---|
| 1 | From reading: [one stale cluster file deletes recordings](bugs/stale-file-deletes-recordings.md) | Fixed |
| 2 | [The recorder was in the attendance](bugs/recorder-in-attendance.md) after a new shard | Fixed |
| 3 | [A client forgot a restarted gateway](bugs/client-forgets-restarted-gateway.md) | Fixed |
| 4 | A recording lacked two acknowledged captions of the API, from 0.5 and 2 s after a zone was cut off from the store. It had their audio, and the lesson's export had both. That is 2 of 1,681 required captions | Open, without a test. A guess is that the recorder had no WebSocket, and was paused before it resumed. The third run tried to repeat it and did not. Next idea: take a recording's captions from the history when it is finished |
| 5 | "Rosters differ" | The recorder's: it ignored `compact_students`. Fixed |

The admission limits held on d40e4b68. Of 5,200 joins, with both gateways killed near the limit, exactly the acknowledged 4,999 and the teacher were members and 201 got `meeting_full`. Of 5,200 for a lobby, 5,000 waited and 200 got `overloaded`.

### Lessons and upgrades

`TestLessonsMatchModelUnderFaults` passed seeds 0 to 4,999 on 3360fe69.

Each of cbde377, 476af7e and 1bae2d4 stored schedules, rosters, bans, chat, attendance, audit logs and a webhook backlog, as far as it has them. On d40e4b68 all 36, 41 and 41 comparisons were equal after a stop, after a crash and after a restore, each also after a first shard. Added fields were ignored.

### The earlier testers' scripts

Of 133 scripts, 114 passed unchanged on 3360fe69, four or five at a time.

| Scripts | Cause | Outcome |
|---|---|---|
| 3 of lessons | They move a lesson by deleting it, or expect members to pass into the next one | Pass with the present rules |
| 5 others | Their setup predates the chat budget, `--revoke`, the client's modules, or a later write of the database | Pass with an adapted setup |
| 5 rolling upgrades and rollbacks | Format 3 has none from format 2 | Pass as restarts of one build; the upgrades above replace them |
| A delayed `PUT` | Its proxy is bypassed, probably because gateways follow the stored topology | No result. The schedules' register covers failed requests under partitions |
| Firefox's `publish` in failovers | Finding 3 | Passes with the fix |
| A schedule import; chat at a takeover | Too little CPU time | Pass alone, on 6e25e7ef |
| 2,000 rosters loaded at once | A timeout; on 6e25e7ef the last refusal came after 16.5 s, against 15 s, at a load average of 170 | **Failed**, and not repeated on idle cores |
| Order during drains with 10% uplink loss | 5 packets out of order; the printed one was a joined Opus packet that the script misread. With frames too large to join, 12 in 5 of 20 drains on d40e4b68, beside three other runs. The printed one came on the old transport 1 ms after a later one on the new. None was a duplicate | **Failed** under that load, and not traced. A further run beside one other had 0 of 20, as had two on 0973ab5c and two on 1bae2d4. The script reads each transport's socket separately, which may explain the order |

The ten scripts of the audit pass on 3360fe69, four with an adapted setting. Four stress scripts pass on d40e4b68. The one without any gateway was invalid at first, with a generator delay of 42 ms. Its valid repeat met the criteria, but **failed** with two freezes of check 9, of 2.6 and 7.3 s. Both began at 48 s, within 1.5 s of a new assignment, and were not traced. The leader's time for a lost zone and the five browser scripts were not run.

### Scenarios

One run each on 321320dd, on an otherwise idle 32-vCPU AMD EPYC VM, side by side on disjoint cores. Seeds are 9410001 to 9410016, whose vCPUs waited 145 s for the host, and 9410021 to 9410034. All were valid, and none broke checks 1 to 8.

These 21 passed: `node-faults`, `shard-faults`, `cluster-changes`, `overflow`, `period-change`, `link-steps`, `overlapping-faults`, `relay-faults`, `random-links`, `smoke`, `distant-links`, `narrow-uplink`, `overload`, `control-outage`, `power-loss`, `slow-disks`, `small-meeting-burst`, `breakout-faults`, `rack-loss`, `lost-zone` and `silent-zone`.

Failures were matched to bugs by their links' parameters, not traced.

| Scenario, seed | Failure | Bug |
|---|---|---|
| `excessive-publisher`, 9410029 | 141 freezes of the policed source, also in the simulator | Fixed in 0b611dcc; the seed then passes in the simulator |
| `random-links-kills`, 9410013 | One downshift of 2,332 ms | late-downshift-near-fault, probably |
| `unstable-links`, 9410027 | One downshift of 2,058 ms beside a download | drop-beside-download-late-downshift |
| `home-population`, 9410034 | One downshift beside a download never fits; one violation of check 12 | The same; sent-layers-exceed-link |
| `open-classroom`, 9410025 | Check 12: 951 into 939 kbps | sent-layers-exceed-link |
| `provider-ramp`, 9410009 | Check 12, four times: 0.6% above the shared link | shared-link-freezes |
| `busy-households`, 9410026 | 77% of the upshifts within 2 s, against 80% | slow-upshifts-and-screens |
| `assembly`, 9410004 | Migration freeze of 533 ms at p99, against 300 | None. The seed has 100 ms in the simulator |
| `overflow-exhausted`, 9410007 | 21 sessions with low enhancement: 97.7% smooth | None. The seed passes in the simulator |

In the simulator, on 321320dd:

| Scenario, seed | Result |
|---|---|
| `closure-day` 9410051, `join-storm` 9410053, `full-scale` 9410056, `machine-faults` 9410057 | Pass |
| `school-day-hundredth`, 9410052 | **Fails** only on 86% in the origin zone, against 90%, as before |
| `durable-joins` 9410054, `durable-changes` 9410055 | **Fail**: 53% and 60% are refused. The first saturates the modelled leader and its single store. Scaled to one forwarder per zone, they refuse 61% and 68%, also with a control plane that is not slowed in proportion |

The scenarios that pin 32 cores had no real run. Seven were simulated on d40e4b68 with `--packets --scale 0.1 --cpu-factor 10`, seeds 9410061 to 9410067. None broke a check.

| Scenario | Result |
|---|---|
| `breakout-rooms`, `hot-forwarder-multicore` | Pass |
| `cpu-overload`, `camera-surge`, `full-fleet-failover` | Miss only a count that the scale reduces |
| `forwarder-crash` | **Fails**: 20 keyframes in 10 s, against 12. Not traced |
| `hot-forwarder` | **Fails**: migration freeze of 500 ms at p99, against 300. Not traced |

Not run in this check: `herding`, `provider-collapse`, `overflow-400`, `first-frame-crash-20k`, `class-capacity`, `lecture-capacity`, `school-day`, `shard-power-loss` and `worst-cases/`, and those with recorded runs of their own: `school-hour`, `forwarder-crash-20k`, `closure-day-twentieth`, `store-overload`, `school-line`, `lively-galleries`, `halved-narrow-links` and `relayed-assembly`.

The [soak](soak.md#fourth-run) passed.

#### The four scenarios without a test

Simulated again at full size, on unused seeds from 9610001, before the fixes of [copies](bugs/late-downshifts-regressed.md#copies-before-a-collapse) and [token buckets](bugs/token-bucket-oscillates.md#chromium-measured-again).

| Scenario | Runs | Result | Expected failure |
|---|---|---|---|
| `overflow-exhausted` | 9 with packets, 60 without | The low enhancement did not recur. One run with packets admitted 91.5% of the members of running classes, against 95% | That of [running-classes-refused](bugs/running-classes-refused.md) |
| `school-line` | 9 | 7 fail: 77 to 99% smooth against 97%, up to 2.4 reversals against 2, a utilization of 0.797 against 0.8, and one suspension of 433 ms | `TestSchoolLineKeepsSessionsSmooth`, at a quarter of its size |
| `busy-households` | 6 | 96% of the upshifts are timely, so that miss is gone. 3 fail: a downshift of 2.07 s, a suspension of 5.3 s, and three violations of check 12 | `TestBusyHouseholdsKeepPromises`, with the links that have downloads |
| `school-day-hundredth` | 1 | 89.4% stay in their origin zone, against 90% | `TestFirstPeriodOfSchoolDayStaysInOriginZones` |

In the school day's first period, only 60 to 73% stay. Its assembly of about 2,400 needs more than the 2,080 Mbps of one zone.

## The repeat after the bug fixes

Real processes on one 32-vCPU machine. Models that wrote none of the fixes wrote the first two checks.

| Check | Build | Result |
|---|---|---|
| A record of clients' requests with shards, PostgreSQL, an S3 mock, erasure, recordings and media, ending with a restore. Its checker reported 67 of 67 injected violations on e29937d4. It omits overload, bandwidth, browsers and TURN | 233e64f8 | Seed 9900001, with 15 faults and 1,708 sessions, has no violation |
| The upgrade, rollback, second upgrade and restore from cbde377, 476af7e, 1bae2d4, b5090c41, 4cab3940 and e29937d4, with each database | 233e64f8 | All answers are equal |
| The 12 scripts of the control plane's bugs | 233e64f8 | Pass |
| The 122 scripts of earlier releases' bugs, at load averages of 80 to 380 | 446d656b | 119 pass. The other three pass on later builds with less load |

Seed 9104 of that record failed twice, on two builds shortly before these. A tile was missing for 25 s once, on starved cores, and was not traced. Both runs lacked one caption after a takeover. The traced member had left a breakout room after the caption's `roster_version`, so the omission is right: the checker uses the commit's version.

`web/test/network/lossy_link.test.js` failed once, at a load average above 60, with 12% of freezes against 10%. Six runs on idle cores had at most 4%.
