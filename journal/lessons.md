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

## A teacher who stays

A new lesson under a teacher who stays was first rejected, because a moved start time would reset that teacher's lobby and bans in the middle of a class. That left one class's admissions valid for the next.

| Option | Result |
|---|---|
| End the lesson for all | The teacher and those who came early for the next lesson read that the meeting has ended |
| Keep every member whom the new policy admits | A session outlives its token, so a link for 8:00 would admit to 9:00 |
| **Keep the teachers, and end the other sessions with `session_ended`** | The page already joins again after that code, with its token. A double lesson is interrupted once |

The leader now also sends the start of the preceding stored schedule, which tells a further lesson from a moved one even for slots of 10 minutes. The first version of the rule compared only the two schedules. It missed a lesson that had taken tomorrow's schedule as its nearest, so the lesson's own beginning is compared too.

## Chat

The gateway recognized a retry by the highest request ID. A rate-limited message that was retried after a later one was therefore acknowledged and dropped. Messages now have their own IDs, and the browser sends them one at a time.

Chat first stayed in the owner's memory, with one durable bit per lesson that marked a gap after a failover. That lost acknowledged messages, and a crash before the bit's commit left the gap unmarked.

| Option | Result |
|---|---|
| Clients return their history to a new owner | A student could forge messages unless each is signed, and nobody has them after a reload |
| A copy on a second gateway | A second replication protocol, with its own failover, which a power loss still defeats |
| **A record in the roster's commit** | The guards, retries and deletion exist already, and a retry is recognized across owners. A position is a roster version |

The costs are real: chat waits while the store is down, it is on disks and in backups until its lesson ends, and one message per member in 5 minutes is an estimated 1,700 commits per second. A fixed rate limit would be wrong for either a small or a large fleet, so a gateway bounds the meetings whose chat is in flight instead, to 64 beside 4,096 joins.

The head records the generation that wrote it. A different one means a restore or the first release, and the new owner then commits a batch that marks the gap. During a rolling upgrade, a meeting that moves to a gateway of the first release and back can still lack that gateway's messages without a mark.

That bound limits latency, not bytes. A review measured 10,000 members of 1,000 classes at the permitted rate for 160 s, with `BenchmarkJoinsBesideChat` on one 8-vCPU VM, one run each:

| Design | Message | Accepted per second | Join p99 | Store file | Takeover |
|---|---|---|---|---|---|
| No chat | | 0 | 20 ms | 17 MB | 1.7 s |
| Only the bound of 64 | 1,000 bytes | 19,370 | 135 ms | 3,734 MB | 2.0 s |
| | 1 byte | 20,000 | 42 ms | 287 MB | 2.6 s |
| **And a byte budget** | 1,000 bytes | 500 | 20 ms | 119 MB | 1.8 s |
| | 1 byte | 2,436 | 29 ms | 84 MB | 2.1 s |

The history limit of 256 KiB does not bound the file, because etcd keeps deleted records until a compaction. The budget is per gateway, so it grows with the fleet. One shared bucket would let a few classes silence all others, so each meeting first has its own, which gives about one full history in 45 minutes. Teachers are exempt. Two earlier runs on a shared machine had too few forwarders, and refused 26 and 30% of their joins.

## Enforcement across a failover

A new owner began with no pending enforcement, so the teacher's resume cleared "Applying" before any forwarder had the mute. It now requests a confirmation at every takeover. Without that line, both the Go test and the browser test fail.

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

After the split of `Meeting`, one run of three rounds on the same 8 cores gave 0.41 s at the median and 0.45 s at most, with no refusal.

## Review on a running cluster

A model that wrote none of this installed `cbde377` by its docs, with two gateways and two forwarders. With a class in Chromium it upgraded each node, and then tried the cases as a teacher, a student and an operator: chat, reloads, a killed owner, the next scheduled lesson, links, tokens, a restore, a wrong public address, and three full and three empty disks. The roster, a mute, a ban, a schedule, attendance and four undelivered events survived the upgrade.

| Finding | Cause | Test |
|---|---|---|
| After a restore, a class went back to the lobby and lost its chat | A new leader took the year 1 as its time until its first scan, which the restore's hold delays. It wrote the earlier of two schedules 78 s apart, and then the later one | `TestNewLeaderSelectsNearestScheduleBeforeItsFirstScan` |
| A hand stayed raised in the next lesson | The page raised it again in any replaced session | `next_lesson.test.js` |
| A teacher who had stayed into the next lesson saw a message twice after a restore | The resume brought a new `lesson_id`, which cleared the received IDs | `chat.test.js` |
| Chat could grow the store by gigabytes | [Above](#chat) | `TestMeetingKeepsItsOwnChatBudgetWhenOthersUseUpTheGateways` |
| Compactions raised commit p99 to 29 ms | [Their batch size](event-storage.md#archive-layout) | `BenchmarkCommitLatency` |

## Cases and their tests

Files that end in `.test.js` are in `web/test`, and all but `logic.test.js` drive Chromium against real processes. "Cluster" is `TestServeMeetingsOnRealCluster`.

| Case | Tests |
|---|---|
| A1. A former student and the next lesson's lock and lobby; no inherited mute, setting, ban or chat | `next_lesson.test.js`, `TestNextLessonInheritsNoDecision` |
| A1. A teacher stays; attendance per lesson | `next_lesson.test.js`, `TestTeacherWhoStaysEntersNextLessonWithoutEarlierDecisions`, `TestScheduleReplacesRunningLessonUnlessItIsItsOwn` |
| A1. An early student waits | `next_lesson.test.js`, `lesson.test.js`, `TestNextLessonStartsUnderTeacherWhoStays` |
| A1. A mute outlasts an empty room | `TestMuteOutlastsEmptyRoomUntilLessonEnds` |
| A2. Scopes and prefix | `TestScopesPermitOnlyTheirOperations`, `TestRefuseMeetingOutsidePrefixInPathAndBody` |
| A2. Revocation, also across a restore; the caller in audit records | `TestAuditAndRevokeOneToken`, `TestRestoreBackupOfFirstRelease`, Cluster `ScheduleAndDrain` |
| A3. A policy before the class; students wait by default | Cluster `StartLessonWithScheduledPolicy`, `TestScheduledLessonStartsWithItsPolicy`, `next_lesson.test.js` |
| A3. Tomorrow's link | `devices.test.js`, Cluster `ScheduleInBulkAndReadPages` |
| A4. Double click; cameras and screens forbidden; the teacher's share ranks first; bans after a reload | `teacher.test.js` |
| A4. Pending until enforced, also across a failover | `teacher.test.js`, `next_lesson.test.js`, `TestActionIsPendingUntilForwarderConfirmsOrIsReplaced`, `TestActionStaysPendingAcrossFailoverOfOwner` |
| B1. 20 quick messages, a disconnection, a reload, a long paste, a killed owner | `continuity.test.js`, `TestChatArrivesOnceWheneverItsOwnerFails`, `TestChatIsNeitherShownNorAcknowledgedBeforeItIsStored` |
| B1. Remaining gaps are marked | `next_lesson.test.js`, `TestChatThatRestoreMayHaveLostIsMarkedOnce`, `TestChatIsLoadedTrimmedMarkedAfterRestoreAndDeleted` |
| B2. A reload keeps the hand, muted devices and the class | `continuity.test.js` |
| B3. Slow, missing and unplugged devices | `devices.test.js`. It wraps `getUserMedia` around Chromium's fake devices; no hardware is unplugged |
| B3. Fast paging | `paging.test.js` |
| B4. 404; the operator's own retention | Cluster `ModerateAndExportAttendance` |
| B4. `duration_s` | `TestAttendanceCSVNeutralizesFormulas` |
| B4. 14 days in half of the quota | `TestArchiveKeepsEveryEventUntilItExpires`, `TestDefaultRetentionFitsHalfOfQuota` |
| B5. Bounded and shrinking batches; throughput | `TestDeliverOldBacklogToReceiverWithBodyLimit`, `TestDeliverPeriodChangeBeforeNextOne`, `BenchmarkWebhookInJoinStorm` |
| B5. Export, replay, no silent drop | Cluster `ExportAndReplayEvents`, `TestCountEventsThatExpireUndelivered` |
| B5. An `id` survives a restore | `TestEventKeepsItsIdentityInLogQueueAndRestore`, `TestRestoreBackupOfFirstRelease` |
| B6. Several schedules per ID; reservation; bulk and pages | `TestMeetingKeepsOneSchedulePerStart`, `TestScheduleStartsOverflowZoneAheadAndDeclaresSize`, Cluster `ScheduleInBulkAndReadPages` |
| B6. `50.000`, `050000`, `30d`, `bearer` | `TestParseNamesCauseOfError`, `TestParseReadsDecimalNumbersAndDays`, `TestAcceptAnyCaseOfBearer` |
| B6. The dashboard omits ended meetings | `dashboard.test.js` |
| C1. Ranges are not counted; commit p99 | `TestReadPageDoesNotCountItsRange`; the time is in `BenchmarkCommitLatency` |
| C2. A store beyond its quota; full disks; `/readyz`; alerts | `TestStoreWithQuotaAlarmTakesWritesAfterRestart`, `TestMembersRestartWhileAllDisksStayFull`, `TestFullDiskOfLeaderLosesNoWriteAndMemberRejoinsWhenSpaceReturns`, `ControllerWithoutQuorumIsNotReady`, `make test-alerts` |
| C3. A wrong `--public-address`; one firewall; the alert names it | `TestMoveClassOffForwarderWithWrongPublicAddress` (it logs the time, 4.3 s in one run), `TestClassBehindFirewallCannotDrainFleet`, `make test-alerts` |
| C4. No gateway, no forwarder; versions | `TestMonitorRealCluster`, `make test-alerts`, `dashboard.test.js` |
| C4. SIGHUP; `--bootstrap`; `start_command`, `init` and the example | `DrainOnSIGHUP`, `TestOnlyBootstrapCommandCreatesStore`, `TestExampleOverflowCommandRunsWhatInitWrites` |
| C5. 3,000 hands | `TestAcknowledgementsOfOneCommitShareTheirDelta`; the time is in `BenchmarkRaisedHands` |
| D. A speaker off the stage, pinning, focus at 360x640, caching | `page.test.js`, `TestPageRefersToCompressedImmutableFiles` |
| D. A bad link, denied permission, the device picker, wording of errors | `devices.test.js` |
| D. "You are sharing", full names in the lobby | `teacher.test.js` |
| A full network cut, a sleep | `network/outage.test.js` |
| The first release's store | `TestOpenStoreOfFirstRelease` upgrades in place, and needs the git history. `TestRestoreBackupOfFirstRelease` needs none: it restores a backup of 5 KB that the release wrote, with its times moved to the last hour |
