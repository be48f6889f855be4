# The upgrade from format 2 revoked links

**Found by** the model tester `restore`.

**How it showed.** If the previous release had restored a backup, links with an earlier `iat` got `invalid_token` after the upgrade.

**Cause.** That restore's cutoff applied only to API tokens, and format 3 applies it to meeting tokens too.

**Fix.** The migration stores the exemption for meeting tokens.

**Cost.** None. A store that b5090c41 has migrated keeps the cutoff.

**Test.** `TestCutoffOfEarlierRestoreSparesMeetingTokens`.
