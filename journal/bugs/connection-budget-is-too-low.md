# connection-budget-is-too-low

**Found by** a model developer, by reading, and measured by the model tester `verify-recording-2`.

**How it showed.** The manual allowed 17 connections to PostgreSQL for one gateway. With a recorder, a shard, history requests and 60 recordings that ended together, the server had 21.

**Cause.** The manual omitted the pools of the finisher and the recorders, and that several gateways can be elected.

**Fix.** The manual lists each pool's limit. The product is unchanged.

**Cost.** None.

**Test.** None; the limits are those of `maxConnectionCount` for each caller of `database.Open`.
