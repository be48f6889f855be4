# Open bugs and leads

The README's "Known issues" lists every open bug that has been shown. `bug-*.md` has each bug, fixed or open. This file has what model testers and developers suspect but have not shown, and what nobody has tested.

## Seen, not diagnosed

- `random-overload` 991199 and 4100642 have freezes. Seeds repeat only on one binary.
- The kernel's tbf appears to pass a segmented burst whole. At 400 kbps the estimator then takes its own queue for a download's, and its estimate is 5 to 30 times too high (bug-screen-keyframe-loop.md).
- In the simulator, repeated changes of a route leave an enhancement ratio of 0.91, against 0.95 on 334e8e1.
- In 2 of 21 soaks with a 300 ms round trip, tiles stayed suspended for over 6 s after their link had recovered.
- Lesson model: two of 5,000 seeds fail, by their traces through limits of the model. In 3747 it keeps a member whose session expires while its second join waits. In 3785 it expects the old `lesson_id` in a join that is answered, after a store outage, once the next lesson has begun.
- With five store members and 30 ms between zones, one recovery from a kill of all nodes took 12 s, on shared cores. The recovery of 28 s did not recur in 30 runs.
- The evictions on a starved machine did not recur in 7 small runs (bug-unexamined-violations.md).
- With far more runnable threads than cores, `TestLargestTransactionCommitsBesideFullGroup` and `TestReadReturnsEveryPageOfOnePrefix` reached etcd's timeout, and `audio_loss.test.js`, `video_switch.test.js` and `screen.test.js` failed.

## By reading

- A relay failure within the backoff leaves a meeting without a fallback until the backoff ends. Killing the owner and the fallback together once froze video for 6.7 s.
- A beacon tries one gateway.
- A global controller that starts with a slow clock delays expiry by that error until its restart. It logs a warning.
- After `prune` or a rollback, keys under `events/last/` stay until their meeting ID is used again.
- An owner of 476af7e ignores `Head.Continuation`, and would leave a very large `end` half applied. Its leader may move a class to its fallback forwarder.
- The hold after a restore waits for fences only in zones that have a node in the backup.
- A lost zone takes 3 of 9 witnesses, so for up to 8.5 s nobody holds a witness lease.
- After a takeover, a member expires if every gateway that it knows refuses it for `member_timeout`, and the new owner is none of them and refuses nobody (bug-owner-omits-own-url.md).
- Opus at 160 kbps in frames of 10 ms reaches `maxMicrophoneKbps`.

## Tests and promises to revisit

- Simulator cases of shared links that must pass on one seed show open bugs on others: `steep-decline-below-base-layers` and `collapse-below-base-layers` on 2 of 12 and `freezes-are-brief` on 4 of 24 (shared-link-late-downshift), `three-large-meetings` on 1 of 12 (small-group-oscillates). `three-viewers-exceed-capacity` misses its enhancement ratio on 1 of 24, which was not traced. A change of the engine's timing can fail them.
- `TestDistributeJoinsWithStaleReports/10000ms` failed on 1 of 4 other seeds.
- A backoff sends no probe at a standing queue. A suspended viewer without audio then sends nothing that would update that delay. Seen only on an experimental build.
- `rate_limit.test.js` times out if a starved Chromium encodes 720p at a rate that fits its link.
- The lesson model was extended together with the rules for early starts, so it is no independent check of those.
- Fixes have changed these statements: an absence policy's `end` spares the next class's lobby; an early start keeps the previous bans until the scheduled time, and needs a newcomer, action or chat message; a lesson that began early keeps its decisions until 10 minutes after that time.
- A model tester found the arguments in bug-running-classes-refused.md and bug-restore-waits-for-lost-zone.md valid, but narrower than their bugs.

## Not tested by an independent tester

- Only read: the gateway's parse queue, the change of the webhook's sender, departures and the quorum, probes without witnesses, the rollback steps, retention with a slow clock, the schedule quota.
- The choice of a successor at a leader's shutdown; the browser's stall monitor; shedding and stalls on saturated forwarders; the latest congestion control with browsers or tbf.
- Store alarms; retention across midnight; clients near the limits on pending ICE-TCP connections and RTCP.
- A step of the wall clock on real processes; stores above 4 GB; a real systemd or container engine; full scale.
