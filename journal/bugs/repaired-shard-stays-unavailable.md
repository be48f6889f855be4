# repaired-shard-stays-unavailable

**Found by** the model tester `core-6`.

**How it showed.** A global controller read a shard while one member had a flipped bit. That member was repaired. Once the controller led, the shard stayed unavailable, although every node was ready.

**Cause.** The mirror kept the decoding error until the key's next write, and a repair causes no watch event. A gateway dropped a school's registration in the same way.

**Fix.** After an undecodable record, both read their snapshot again every 2 s, until it decodes.

**Cost.** While a record is undecodable, that copy follows changes up to 2 s later.

**Test.** `TestShardMirrorReadsAgainAfterCorruptRecord`.
