# starting-successor-delays-joins

- **Finder:** the model tester `t4-oper`.
- **How it showed:** if the global leader was terminated just after its successor had restarted, no leader served for 6 s, in 15 of 20 rounds. 476af7e is not affected.
- **Cause:** the closing leader chose the next member by ID, also one that was not ready. By reading, the transfer drops that member's publish proposal, which etcd repeats only after its request timeout.
- **Fix:** a closing leader tries the members in the order of their connection times, as etcd's own transfer prefers the longest connected one. Other transfers keep the cyclic order, so that they reach each member.
- **Limit:** a starting member is still chosen if no other member accepts, or if all have just started.
- **Cost:** a rolling restart can move the leadership to the member that restarts next.
- **Test:** `TestClosingLeaderPrefersTheLongestConnectedMember` fails without the fix. `TestClosingLeaderPassesOverASilentMember` now arranges that the silent member is tried first. The tester's script passes 10 of 10 rounds on real processes.
