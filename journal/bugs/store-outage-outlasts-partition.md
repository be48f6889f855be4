# store-outage-outlasts-partition

**Found by** the model tester `t3-record`.

**How it showed.** After 58 s of dropped packets between the global controllers, the store stayed down for 50 s more.

**Cause.** The Raft streams waited in TCP's retransmission backoff. etcd 3.7.4 intends a read timeout of 5 s: `NewTimeoutTransport` puts it in `http.Transport.Dial`. But `NewTransport` has set `DialContext`, which takes priority.

**Fix.** `enableStreamTimeout` sends the streams through a copy of that transport without `DialContext`. etcd does not export the transport, so it is found by reflection. If a later etcd moves it, no member starts and every store test fails. On real processes, the first join after the partition takes 0.7 s instead of 50.8 s.

**Rejected, by reading.** `TCP_USER_TIMEOUT` on the peer listener closes only the writer's end. The reader, which must redial, would wait for its keepalive of 30 s.

**Other connections, by reading.** All others between nodes use gRPC, whose clients replace a connection in use after 13 or 15 s of silence. A Raft snapshot that is in transfer when a partition starts still has no timeout at its sender, which can delay that one follower.

**Cost.** A member dials its peers twice when it starts, and again after 5 s of silence. A member of an earlier release still waits.

**Test.** `TestMembersRedialSilentRaftStreams`.
