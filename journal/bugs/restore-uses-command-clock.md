# The restore command's clock decided which tokens were revoked

**Found by** the model tester `operator-8`.

**How it showed.** After a restore with a clock that was an hour ahead, every new API token and link was refused for an hour. With one that was an hour behind, that hour's API tokens stayed valid.

**Cause.** The cutoff was the command's `time.Now()`.

**Fix.** It is the median of three times: the command's, the last clock report of the replaced store or the backup, and the start of a controller during the restore's hold. The restore stores the later one of the first two, and a controller whose time precedes that lowers it.

**Rejected.** The first leader's time alone would revoke the tokens that the operator issues between the restore and the start. Rewriting `k/issued-before` would race with the gateway that exempts meeting tokens, whose key names that value. So the correction has its own key.

**Limits.** On an empty disk, no controller lowers the cutoff below the command's time, because a slow one would revive tokens whose revocations are lost. The reports lag after a downtime, and then correct a slow command by that much less.

**Other commands.** `history erase`, `prune` and the retentions use the cluster's time. A token's `iat` and a school's secret have their issuer's time, which no other clock can check. Certificates tolerate 24 hours, and the webhook's backlog commands 14 days. A restore's revision still follows the command's clock, which matters only to a later restore on an empty host.

**Cost.** The key `k/corrected-issued-before`, and one read per start of a controller.

**Test.** `TestCutoffOfRestoreIsTheMedianOfThreeClocks`, `TestStartCorrectsTheTokenCutoffOfARestoreWithFastClock`, `TestRestoreWithSlowClockRevokesTokensUntilTheLastReport`, `TestSlowControllerLowersNoCutoffOfRestoreOnEmptyDisk`.
