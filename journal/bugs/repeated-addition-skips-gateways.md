# repeated-addition-skips-gateways

**Found by** the model that fixed [blocked-addition-freezes-meetings](blocked-addition-freezes-meetings.md), of which it is the remainder.

**How it showed.** On real processes, a firewall blocked the only gateway from the new members' client ports after a canceled addition. The addition began again by itself, and a teacher's request then had no answer until the firewall was opened.

**Cause.** Only the command asked the gateways for their paths, because they accepted no connection from a store member.

**Fix.** A gateway accepts that role for this check alone, and the repeating member runs it. The same script now keeps the meeting served, and the addition completes once the firewall is opened.

**Cost.** The check needs a path from the shard's first member to the gateways' control ports. Without it, each gateway counts as silent as before, and the repetition begins 5 s later.

**Tests.** `TestShardAdditionNeedsThePathsOfEachRunningGateway`, `TestStoreMemberMayOnlyCheckPathsOfGateway`.
