# webhook-sender-without-route

**Found by** the model tester `t3-clients`.

**How it showed.** While only the elected gateway could not reach the receiver, no event was delivered.

**Cause.** The election required access to the store, but no successful delivery.

**Fix.** A gateway releases the lease once its deliveries have failed for 30 s, also with a body of one event. Its successor is random, so that two gateways of one zone cannot pass the lease between them. The backlog alert looks back one minute, because no gateway has the gauge during a change.

**Cost.** While the receiver itself is down, the sender keeps changing, and each gateway starts with its own backoff once.

**Test.** `TestSenderThatTheReceiverRefusesHandsOverToAnotherGateway`.
