# blocked-addition-freezes-meetings

**Found by** the model tester `verify-control-2`.

**How it showed.** On real processes, `shard add` froze every meeting until the operator repaired one of these: a firewall before the new members' peer ports or between them and the global controllers, a peer port in use, or a disk of 30 MB. The command timed out, and no change or join had an answer 20 s later.

**Cause.** The command checked only that the operator's host reaches each new member's `address`. The members first used their other ports, their paths and their disks after the sources had begun to refuse writes, which could not be undone.

**Fix.** Before that write, each new member binds its store ports, checks its free space and DNS names, reads from the global group, and connects to its peers and to one member of each source. A majority of the global controllers, and each gateway that answers the command, connects to the new client ports. The command repeats this until its timeout, and then names the failure. With each of those faults, and with blocked client ports, it now changes nothing and meetings are served.

**Failed attempt.** The gateways' check first ended with the command's timeout. A gateway that still waited for a blocked path then counted as silent, and the command printed another error. On real processes it now names the gateway; no Go test covers that timing.

**Cost.** Two rounds of requests before an addition, and 2 s more for each if a source's member is silent. `StoreRecovery` has a new method, and gateways the service `GatewayPaths`. A silent gateway adds 5 s.

**What remains.** [A failure during the copy](failed-addition-freezes-meetings.md) cancels the addition. Its automatic repetition [omitted the gateways](repeated-addition-skips-gateways.md).

**Tests.** `TestShardAdditionBeginsOnlyIfItsMembersCanStart`, `TestShardAdditionNeedsThePathsOfEachRunningGateway`.
