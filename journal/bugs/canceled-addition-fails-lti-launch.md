# canceled-addition-fails-lti-launch

**Found by** a model, by reading. It was reproduced on a real store, and not with a whole cluster.

**How it showed.** An LTI login during the copy of `shard add` could get a nonce for the new shard. After a cancellation, its launch failed with `this gateway does not know shard 1`.

**Cause.** Nonces were spread over all known shards, including one that may never serve.

**Fix.** They are spread only over the shards whose additions are committed.

**Rejected.** Recording such a nonce in another group: a repeated addition would accept its second use.

**Cost.** For one read after it learns of the last shard, a gateway gives that none of its nonces.

**Test.** `TestLoginDuringCanceledShardAdditionCanLaunch`.
