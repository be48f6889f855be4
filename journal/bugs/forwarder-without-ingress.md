# forwarder-without-ingress

**Found by** a model tester, with one nftables rule on real processes that drops the packets from all clients to one forwarder.

**How it showed.** Its three classes had no media for 33.8 s, in one run without joins. With joins, the meetings moved after 3.8 and 4.3 s, because the forwarder reports two admitted members who never reach it.

**Cause.** The forwarder suspends all tiles and keeps soliciting feedback. The Go client counts any datagram as the answer to its checks, so it reports nothing until the forwarder's `silenceTimeout` of 30 s ends those packets. The owner gets feedback timeouts from the first second, but uses them only in a partitioned zone. Browsers were not run.

**Options.**

| Option | Outcome |
|---|---|
| The owner reports a forwarder whose transports mostly have feedback timeouts | Not built. A class behind one failed line would move, and the gateway notices a dead connection only after 10 to 20 s |
| The forwarder stops sending after about 4 s of unanswered media | Not built. The class would wait those 4 s and then the time of a forwarder that cannot send |
| The owner passes each feedback timeout of over 1 s to its client, which answers with `report_silence` | Built. The answer shows that the client is present, and everything after it existed |

After 5 s the message says `has_failed`, and the client replaces its transport. That serves a single member too, and replaced a rule that worked only in Chromium.

**Result.** With real processes and browsers, the class has another forwarder after 4.1 s instead of 34 s. A single member has another path after 6.0 s, instead of 14 s in Chromium and 30 s in Firefox.

**Tests.** `one_way_path.test.js`, `TestForwarderThatReceivesFromNoClientIsReported`, `TestClassBehindFailedLineDoesNotReportItsForwarder`.
