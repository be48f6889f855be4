# stale-gateway-accepts-revoked-token

**Found by** the model testers `history` and `record-5`.

**How it showed.** A gateway that had been paused issued meeting tokens for an API token that was revoked 8 s earlier. One that was cut off with its zone did so for 11 s. One that was cut off for 45 s played a recording's revoked link, and passed a revoked token at `/check-token`.

**Cause.** The copy of the revocations had no age. Only the API asked a separate probe, which measured a read in progress and so missed a pause. It also excused a silent leader while the gateway had its lease.

**Fix.** `store.Freshness` has the boot time before which the copy has every write: the start of a linearizable read whose version the copy's own watch has reached. `Revocations` answers `unavailable` once that is 3 s old, after waiting 1 s for a confirmation. This covers the API, learning platforms, playback, teachers' downloads, connection tests and `/check-token`, which answers 503 so that the page still offers the join. Only joins and running sessions use a copy of any age, because running lessons must work without the global group. An owner now ends a session only for a certain revocation, never for `unavailable`.

**Cost.** All of those stop 3 s after the loss of the global group, which a gateway cannot tell from its own isolation. Before, tokens were issued throughout. Each gateway makes two more requests per second.

An owner that reaches only its shard [learns of revocations there](cut-off-owner-keeps-revoked-session.md).

**Test.** `TestCopyIsRecentOnlyWhileItsOwnWatchDelivers`, `TestStaleCopyAcceptsOnlySessionTokens`, and `ServeRunningMeetingsWithoutGlobalGroup` in `TestShardMeetingsOnRealCluster`. `KeepRosterThroughOutageOfStoreAndOwners` took its token from the API during the outage, and now issues it before.
