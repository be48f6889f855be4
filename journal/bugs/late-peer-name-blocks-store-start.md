# A member's own late DNS name blocked its start

**Found by** the model tester `core-7`.

**How it showed.** The name in a member's own `store_peer_address` did not resolve at its start. After DNS returned, it still reported that it was not a member.

**Cause.** [The retries of the lookup](dns-outage-blocks-store-start.md) updated the peers, but the member looked for its own address in the unresolved cluster file.

**Fix.** It uses the resolved addresses.

**Cost.** None.

**Test.** `TestMemberStartsOnceItsPeersNamesResolve`, which now gives that member a name too.
