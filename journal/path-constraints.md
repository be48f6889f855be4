# Failed paths are constraints, not accusations

## Problem

Nodes complained about each other in the flag bits of one integer. `rankCandidates` sorted the ends of the failed paths by five keys, and fenced the first. One failed relay has two equal ends, so forwarders also probed their witnesses or zone controllers, and a fallback's relay needed a protocol of its own to stay out of that. Nine bug notes are about a healthy node that was fenced, and most were caused by the fix of another.

## Design

A node reports a `lease.Path` with a kind and a target. The leader keeps them in one table and asks no question about blame:

- A meeting needs the paths from its owner to its forwarders, and between those. If one fails, that meeting gets another owner or a planned move.
- If the two ends of a relay cannot be told apart, the meeting leaves both. That costs a planned move where a wrong guess cost a fence.
- A majority's media timeout moves its own meeting, through the report that lost zones already used.

Deleted: the ranking, the probes of witnesses and zone controllers, the fallback's relay protocol, the fence on the clients' silence with its count of a gateway's meetings, and the forwarder's media pause with its rules for departed clients.

## Where it differs from "fence only for a lost lease or an unenforced mute"

| Literal rule | Why it was not built |
|---|---|
| No probes: try one owner after the other | Each new owner assumes a pending mute. While no gateway reaches any forwarder, all forwarders would be fenced |
| Abandon a forwarder that no gateway reaches, without a fence | Nothing could tell it to stop. It would keep sending into each viewer's link beside its successor, and block the end of its meetings. The fence takes nothing that still works, and all gateways have measured the fault |
| Demote a gateway that has lost the leader | It cannot learn of that, and its clients would stay with a deposed owner. It reports itself, so nothing is guessed |

One guess remains: of a failed proxy stream, the gateway with more failed peers is demoted, or else the target. That interrupts no media.

## The same faults under both designs

Real processes in three zones with six forwarders and six gateways, on four shared cores of a 32-vCPU AMD EPYC VM. The faults are nftables rules, with one run per cell. "Before" is 99d62a9.

| Fault | Before | After |
|---|---|---|
| One of a class's two forwarders reaches no other. Each end in turn | 4.7 and 4.6 s for 2 of 23 viewers. It is fenced | 3.4 and 3.2 s for 2. No fence |
| The same without witnesses | 4.5 and 14.6 s, and all 23 freeze. In the second, the healthy peer is fenced first | 3.3 and 4.1 s for 2. No fence |
| Only that pair fails | 4.8 s, and all 23 freeze. One healthy forwarder is fenced | 3.4 s for 2. No fence |
| Five of six gateways lose a forwarder. Until joins succeed | 3.5 s. It is fenced, and a class freezes | 3.3 s. No fence or freeze |
| One gateway loses one forwarder | 4.2 s | 3.2 s |
| One gateway loses two | 3.2 s | 3.7 s |
| All gateways lose two | 6.4 s | 5.0 s |
| A forwarder cannot send to clients | 8.6 s | 8.7 s |
| A zone and three of five members are cut off. Until all see the teacher | 2.4 s. The minority freezes for 1.6 s | 3.3 s. It does not freeze |
| The same, cut off from the leader only | 2.7 s, and 1.3 s | 1.8 s, and 0.3 s |
| Three of five crash during a partition of 2.9 s | The others freeze for 2.9 s | No freeze |

In the lease simulation, 150 seeds each of one and two lasting partitions from a role fence no healthy node under either design. Service returns within 7.3 and 15.2 s before, and 7.3 and 15.0 s after. That model has no relays.

I expected about 4 s for the forwarder that cannot send. A client reports once, keeps its transport for 5 s, and may have recovered meanwhile, so the owner counts it again only when its next handshake fails.

## Costs

- The minority of a partitioned class is a second group for about 1 s longer, because a reconnection replaces the pause. Deleting the pause without that redirection would have left it one for 5 to 11 s.
- A primary whose own relay port is blocked is left only after its second fallback has failed, 30 s later. It used to be fenced after 5 s. That affects only members who do not reach it. [The wait is gone](bugs/fallback-strands-member.md).
- The forwarder still counts members who never complete a handshake (`unconnected_members.go`), and the leader counts reports if the owner is lost. The owner has one function for the rest.

## Several fallbacks

A report now names its relay, which was the obstacle to a second fallback. A member who fails on a fallback that others use gets one in a further zone.

## One state machine per transport

A transport had five states, five phases of adoption and four of hand-over. The adoption's phase turned out to follow from the others: the client gets its credentials exactly when the predecessor is told to stop at once, or is gone. `transport_state.go` has the eight states that remain, and checks each transition.

## TURN in place of fallbacks

Fallbacks were kept. This was decided by reading, without a run. A client gets one [TURN server](../docs/turn.md) of another zone, and uses it after 1 s of unanswered checks, long before the 10 s after which a fallback is added. So where TURN runs and reaches the forwarder, it already takes the fallback's place. But a cluster has TURN only if `init` gets `--turn`, with a DNS name and port 443 per server, and `client.Engine` does not use it. Deleting fallbacks would leave the members of all other clusters without media.
