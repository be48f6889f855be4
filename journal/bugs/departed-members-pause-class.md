# departed-members-pause-class

**Found by** the model tester `t-failover`, as a regression of the fix of zone-partition-splits-class.

**How it showed.** Three of five members closed their tabs. A partition of 2.9 s, 5 s later, froze the other two.

**Cause.** The forwarder counted a client against the meeting's quorum however long before the partition it had stopped answering.

**Fix.** A client does not count against the quorum after a DTLS alert or an RTCP BYE, or once it has left media unanswered for the time that the detection of a partition takes, 2 s by default.

| Client | Sends, as observed at a forwarder |
|---|---|
| Chromium, at a close, reload or navigation | An alert within 0.1 s, if the page calls `suspend()` as the meeting page does. Without that, a closed tab sends nothing |
| Firefox | Several BYEs and an alert within 0.11 s, at a close also without `suspend()` |
| Go | Nothing before this fix. `Close` now sends a BYE |

A browser also closes a transport that has gone silent, to continue elsewhere. So a notification counts only from a client that acknowledged its media until then, and has not counted as lost in this partition. Later packets cancel it. With real processes, three closes 0.3 s before a partition of 2.9 s froze the others for 2.6 s before, and not at all after. Three members who were cut off first still paused them (one run each).

**Rejected.** The end of a WebSocket is no evidence, because a client that resumes in another zone closes it too. A leave would end the session that a reload resumes.

**Cost.** The alert is not authenticated: somebody who spoofs a client's address just as it is cut off can prevent the pause. By reading, if most of a class loses its path over 2 s before the zone is marked, the others are a second group until the zone lease ends.

**Open.** If most clients crash, or their notifications are lost, the others still pause. The forwarder then receives exactly what it does from clients that are cut off, so a fix would bring back two groups that do not know of each other.

**Test.** `TestClientsThatCloseJustBeforeAPartitionPauseNoMeeting` and the others in its file, `TestCloseSendsOneBye`. `TestClientsThatCrashJustBeforeAPartitionPauseNoMeeting` is expected to fail.

**Closed** by [path constraints](../path-constraints.md), which replaced this mechanism and its tests.
