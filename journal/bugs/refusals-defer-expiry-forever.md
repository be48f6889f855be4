# refusals-defer-expiry-forever

**Found by** the model tester `tester-failover`, by reading.

**How it showed.** In a unit test, one shed connection every 11 s kept disconnected members in their rosters beyond the bound of 2 minutes.

**Cause.** 10 s without a refusal started a new period of deferral, although a member needs 15 s to expire.

**Fix.** A new period needs `member_timeout` plus 10 s without a refusal. Connections without a token still count, because they are shed before the handshake.

**Cost.** Overloads under 25 s apart share one deferral of 2 minutes.

**Test.** `TestPeriodicRefusalsLetDisconnectedMembersExpire`.
