# stalled-member-catches-up-slowly

**Found by** the model tester `core-10`.

**How it showed.** After a shard leader's disk had stalled for 40 s, that member needed 8 to 30 s to catch up, while 1.1 to 3.6 GB crossed the network. If the other follower failed meanwhile, the shard committed nothing for 4 to 20 s (5 of 5 runs). A paused leader did the same in 1 of 5.

**Cause.** The new leader keeps the member in Raft's `StateProbe`. In `go.etcd.io/raft/v3` v3.7.0, each `MsgHeartbeatResp` clears `MsgAppFlowPaused` and calls `sendAppend`, and `Progress.SentEntries` does not advance `Next` in that state. So each response makes the leader send the same entries, up to 1 MB. A member whose disk stalls queues one response per heartbeat and read, and sends them all at once. etcd has no setting for the message size.

**Fix.** `probeLimiter` passes the leader one heartbeat response of a probed follower per half heartbeat interval, and drops the others. Raft tolerates lost messages. The tester's script now shows outages of 0.15 to 0.36 s and 3 to 5 MB (three disk stalls and one pause, real processes on one machine).

**Cost.** A leader reads Raft's status about 40 times per second and follower at most, unless a probe has just ended. That is unmeasured. A read whose quorum needs a probed follower can wait for the next heartbeat, 50 ms.

**Test.** `TestQueuedHeartbeatResponsesResendEntriesOncePerHeartbeat` drives the library's leader, which sent the entries 800 times without the fix. `TestProbeDelaysReadsOnlyUntilItsResponseOrTheNextHeartbeat` bounds the cost. Only the tester's script covers the limiter's installation in a member.
