# webhook-sender-election

**Found by** the model testers `connectors` and `operator`.

**How it showed.** Two gateways posted after a drain. After the loss of a zone none did, and the backlog read 0.

**Cause.** The sender was the oldest gateway in a list that is meant for routing. The backlog omitted the outbox.

**Fix.** The sender holds a lease that it renews by writing to the store, and cancels its request before another can take over. Nobody holds the lease while the oldest gateway is of an earlier release. Reading the backlog first moves the outbox into the queue.

**Cost.** Two small writes per second, and two reads per gateway. By its constants, delivery resumes 5 to 6 s after the sender's crash.

**Test.** `TestExactlyOneGatewayDelivers`, `TestBacklogHasEventsThatNoGatewayHasQueued`.
