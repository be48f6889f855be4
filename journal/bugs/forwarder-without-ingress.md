# forwarder-without-ingress

**Found by** a model tester, with one nftables rule on real processes that drops the packets from all clients to one forwarder.

**How it showed.** Its three classes had no media for 33.8 s, in one run without joins. With joins, the meetings moved after 3.8 and 4.3 s, because the forwarder reports two admitted members who never reach it.

**Cause.** The forwarder suspends all tiles and keeps soliciting feedback. The Go client counts any datagram as the answer to its checks, so it reports nothing until the forwarder's `silenceTimeout` of 30 s ends those packets. The owner gets feedback timeouts from the first second, but uses them only in a partitioned zone. Browsers were not run.

**Open.** Neither option was tried.

| Option | Risk |
|---|---|
| The owner reports a forwarder whose transports mostly have feedback timeouts | A class behind one failed line would move, and the leader would take a partition for a lost zone. It needs evidence that the clients are present |
| The forwarder stops sending after about 4 s of unanswered media | The transport then counts as disconnected, which ends the reports that redirect a minority |

**Test.** `TestForwarderThatReceivesFromNoClientIsReported` is expected to fail.
