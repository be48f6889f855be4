# zone-partition-splits-class

**Found by** a model developer, while fixing wrong-report-splits-class.

**How it showed.** If a zone's partition also cuts most of a class off from it, the rest see only each other for up to 5 s.

**Cause.** Those who report silence move before the zone's lease ends, and the others cannot be reached until then.

**Fix.** Partial. The zone applies the leader's majority from its side. Grants tell its nodes that it is cut off, a forwarder then pauses a meeting whose clients mostly do not answer, and the gateways send clients that report silence to another zone. The grants have two flags that earlier releases ignore, and no stored record changes. Mixed versions were not run.

Real processes, with three of five members cut off from the forwarder:

| Partition | Runs | The minority's media stops | The majority's returns | All hear each other |
|---|---|---|---|---|
| From all other zones, before | 1 | Never | 2.3 s | 4.9 s |
| After | 2 | 1.0 and 1.2 s | 2.2 and 2.4 s | 2.3 and 2.4 s |
| From the leader only, before | 1 | 6.8 s | 11.2 s | 11.2 s |
| After | 3 | 1.3 to 1.5 s | 1.6 to 1.9 s | 2.6 to 2.7 s |

**Rejected and failed attempts.** Waiting for the zone lease, or for every member's report, would delay each lost zone's meetings. An owner that closed a connection at each report missed the reports that preceded its flag, and made a client resume ten times a second; it now acts on its repeated count of a majority.

**Cost.** In a short partition, a meeting pauses if most of its clients vanish at the same time. With two of five cut off for 3 s, nothing paused or moved. Each loop reads two counters per session four times a second; not measured.

**Open.** One half of an even split keeps its zone lease and has no evidence of a leader, exactly as if the other half were lost with the store. Pausing there would have no time limit, and break the promise that its media continues. A majority that can still send counts as present until it has moved, which left two groups for 0.5 and 0.7 s. Each forwarder counts only its own clients. By reading, the abandonment after a zone's fence also precedes the end of its leases by up to 0.9 s.

No rule unites an even split's class if its minority reaches only the old half: those members and that half observe the same as after the loss of the other half and of the majority.

| Option for an even split | Why it was rejected |
|---|---|
| The leader moves nothing | The minority still sees only itself, and the majority nobody. The meetings of a half that is really lost would never move |
| An owner without a leader sends the remaining minority to another zone's gateway | It helps only members who reach both halves. It would also disconnect them in a store outage, or send them to a lost zone, and both clients would need a new instruction. Not tried |

**Test.** `TestMinorityInACutOffZoneIsSentToAnotherZone`, `TestCutOffZoneServesNoMinorityOfAMeeting`, `TestOwnerInCutOffZoneClosesTheConnectionsOfASilentMajority`. `TestMembersWhoStillReachAPartitionedZoneStayWithTheirClass` is expected to fail.

**Later.** [Path constraints](../path-constraints.md) replaced the pause by a redirection, which also reaches those members of an even split who reach both halves.
