# chat-replay-disconnects-other-meetings

**Found by** the model tester `lessons`.

**How it showed.** `admit_all` of 2,000 viewers with 240 KB of chat disconnected the members of other meetings.

**Cause.** The stream between two gateways merged equal payloads only if they were consecutive. Each join's answer separated the replays, so the queue counted and sent 480 MB, and was aborted at 256 MiB.

**Fix.** The queue keeps only each connection's own order, and holds a large payload once for all connections that get it. Other meetings' short messages go first. A batch ends at 1 MiB, so a long queue no longer looks like a silent peer.

**Test.** `TestChatReplaysOfAssemblyCrossOnceAndInOrder`, `TestLongQueueIsSentInSeveralBatches`.
