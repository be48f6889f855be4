# late-names-prevent-repeated-addition

**Found by** the model tester `verify-control-3`. It was in no release.

**How it showed.** The first member of a new shard started before the DNS records of the other two existed. Their addition was canceled, and did not begin again after they had returned. The command waited until its timeout of 30 s.

**Cause.** The first member compared the canceled record with its cluster file as read at its start, which still had the unresolved names.

**Fix.** It compares, checks and records the members with the addresses that it has resolved since.

**Cost.** None.

**Test.** `TestMemberRepeatsAdditionAfterItsPeersNamesResolve`.
