# calls-never-settle

**Found by** the model tester `clients`.

**How it showed.** `publish()` during a failover, and `join()` before `leave()`, stayed pending.

**Cause.** A closed `RTCPeerConnection` never settles its pending operations.

**Fix.** The offer and the change of a track also end with the transport. A pending `publish` no longer delays `unpublished` for other sources.

**Cost.** Not measured.

**Test.** `web/test/outcomes.test.js`.
