# mixed-builds-duplicate-webhook

**Found by** the model tester `tester-operator`, as a regression of the fix of webhook-sender-election.

**How it showed.** During a second upgrade after a rollback, two gateways posted.

**Cause.** That fix deferred to the oldest gateway only until the lease's key existed, and the key stays.

**Fix.** A gateway registers that it takes part in the election. Nobody takes or renews the lease while the oldest gateway lacks that mark.

**Test.** `TestExactlyOneGatewayDelivers`.
