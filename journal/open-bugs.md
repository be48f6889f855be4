# Open bugs and leads

[Known issues](../README.md#known-issues) lists every open bug that has been shown. `bugs/` has each bug, fixed or open. This file has what model testers and developers suspect but have not shown, and what nobody has tested.

## Seen, not diagnosed

- One load run lost 9 sessions and 2 leaves from the history when a restore came seconds after an upgrade. The model tester `operator-10` found only the documented loss of the writes after the backup: ingestion starts about 3.5 s after readiness, so the database had not got them yet.
- Once each, in one run of random faults on starved cores: a tile was missing for 25 s after a change of the leases and a kill of the leader, and a member lacked a caption after a kill of its shard and owner. That caption's `roster_version` was 58 behind its commit, so the checker may be outdated.
- When a failover followed a restore or `bootstrap` under load, the webhook got a second leave for 6 and 8 sessions. In those that were inspected, the real leave had been delivered and then lost in the reported `history_gap`.
- In a drain on an overloaded machine, a tester's script saw 2 packets out of order. It passed on a later run.
- At 350 ms per `fsync`, single reads of schedules [failed beside an import](bugs/slow-disk-refuses-schedule-writes.md).
- At a round trip of 80 ms, a source member that was isolated for 5 s made [`shard add` take 19 s](reviews/probed-followers-and-seed-sources.md#sources-of-a-seed), and a request 5.8 s (one run).
- A click on **Share screen** 300 ms after the teacher's own change of room shared nothing, in Chromium and Firefox. After 1 s it worked. The tester's script was not ruled out.
- Two recordings that started during the restarts of a `history import` ended as `failed`. The only recorder was probably draining.
- A saturated machine with 23,000 waiting joiners stopped committing (store-overload.md).
- [roster-loads-exceed-timeout](bugs/roster-loads-exceed-timeout.md): loading 2,000 rosters at once failed twice under load, with 16.5 s against 15 s. Two later runs passed, the last on four cores without a refused join.
- [joins-exceed-5s-untraced](bugs/joins-exceed-5s-untraced.md): simulated joins of over 5 s in `breakout-rooms.yaml` (seed 7001) and `school-day-hundredth.yaml` were never traced. Both runs now have none.
- `random-overload` 991199 and 4100642 have freezes. Seeds repeat only on one binary.
- Behind the kernel's tbf at 400 kbps, the estimate was 5 to 30 times too high (bugs/screen-keyframe-loop.md). That was not measured again after the fix of bugs/token-bucket-oscillates.md.
- In the simulator, repeated changes of a route leave an enhancement ratio of 0.91, against 0.95 on 334e8e1.
- In 2 of 21 soaks with a 300 ms round trip, tiles stayed suspended for over 6 s after their link had recovered.
- Lesson model: two of 5,000 seeds fail, by their traces through limits of the model. In 3747 it keeps a member whose session expires while its second join waits. In 3785 it expects the old `lesson_id` in a join that is answered, after a store outage, once the next lesson has begun.
- With five store members and 30 ms between zones, one recovery from a kill of all nodes took 12 s, on shared cores. The recovery of 28 s did not recur in 30 runs.
- The evictions on a starved machine did not recur in 7 small runs (bugs/unexamined-violations.md).
- With far more runnable threads than cores, `TestReadReturnsEveryPageOfOnePrefix` reached etcd's timeout, and `audio_loss.test.js`, `video_switch.test.js` and `screen.test.js` failed.
- A store member with a stale, uncompacted database started in 16 s, against 2.6 s with an empty disk, and in 170 s at 1.9 GB on busy cores.
- With a gateway whose clock is four days behind, some events expired before their lesson, and others late.
- A fallback's member had no media for 16 s after a restart of all nodes. A double partition of 4 s froze video for 5.2 s.
- Once each: Firefox over TCP needed 10 s, and a rollback of forwarders to the first version froze tiles for 2.5 s on an overloaded machine.
- Since 3cff9f3, layers on a shared link that recovers for only 1 s reverse twice as often in 2 of 23 simulated scenarios. In another, the frozen share rose from 0.6% to 1.1%.

## By reading

- A `prune` followed by two restores may make a good SQLite file look corrupt.
- Too low a `--min-generation` after a `bootstrap` may get the database refused until another restore.
- A deposed global leader may misroute a resume that names no lesson (bugs/deposed-leader-expires-resume.md).
- With four or more home zones, the replacements of a fallback may never return to the only zone that its member reaches.
- A restarted zone controller may flag its zone as cut off while its lease grows.
- A bucket's previous rate never expires, and also applies to plain links. In the simulator, upshifts within 2 s fell by about 5 points.
- A relay failure within the backoff leaves a meeting without a fallback until the backoff ends. Killing the owner and the fallback together once froze video for 6.7 s.
- A beacon tries one gateway.
- A global controller that starts with a slow clock delays expiry by that error until its restart. It logs a warning.
- After `prune` or a rollback, keys under `events/last/` stay until their meeting ID is used again.
- An owner of 476af7e ignores `Head.Continuation`, and would leave a very large `end` half applied. Its leader may move a class to its fallback forwarder.
- The hold after a restore waits for fences only in zones that have a node in the backup.
- A lost zone takes 3 of 9 witnesses, so for up to 8.5 s nobody holds a witness lease.
- After a takeover, a member expires if every gateway that it knows refuses it for `member_timeout`, and the new owner is none of them and refuses nobody (bugs/owner-omits-own-url.md).
- Opus at 160 kbps in frames of 10 ms reaches `maxMicrophoneKbps`.

## Tests and promises to revisit

- Simulator cases of shared links that must pass on one seed show open bugs on others: `steep-decline-below-base-layers` on 2 of 12 (shared-link-late-downshift), `three-large-meetings` on 1 of 12 (small-group-oscillates). `three-viewers-exceed-capacity` misses its enhancement ratio on 1 of 24, which was not traced. A change of the engine's timing can fail them.
- `TestDistributeJoinsWithStaleReports/10000ms` failed on 1 of 4 other seeds. `TestQuarantineCoversAnIncarnation…` also depends on its seed.
- Check 10 omits pictures that a recorded uplink loss has delayed. The acceptance criteria have no such exception.
- A backoff sends no probe at a standing queue. A suspended viewer without audio then sends nothing that would update that delay. Seen only on an experimental build.
- `rate_limit.test.js` times out if a starved Chromium encodes 720p at a rate that fits its link.
- The lesson model was extended together with the rules for early starts, so it is no independent check of those.
- Fixes have changed these statements: an absence policy's `end` spares the next class's lobby; an early start keeps the previous bans until the scheduled time, and needs a newcomer, action or chat message; a lesson that began early keeps its decisions until 10 minutes after that time.
- A model tester found the arguments in bugs/running-classes-refused.md and bugs/restore-waits-for-lost-zone.md valid, but narrower than their bugs.

## Not tested by an independent tester

- Only read: the gateway's parse queue, departures and the quorum, probes without witnesses.
- Shedding and stalls on saturated forwarders; the latest congestion control with browsers.
- The store's quota of 8 GiB; exhaustion of the API's slots; clients near the limit on RTCP; a restore with over 50 browsers; Firefox with a lost zone.
- Stores above 4 GB; a real systemd or container engine; full scale.
