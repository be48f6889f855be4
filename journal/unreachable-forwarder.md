# Detecting a forwarder that clients cannot reach

## Problem

A forwarder with a wrong `--public-address` holds its lease, admits members and reports no load, so placement prefers it. Its classes have no picture.

## Options

| Option | Outcome |
|---|---|
| The forwarder, or another node, probes the public address | Not built. Many NATs do not hairpin, so a correct address fails, and a local address passes although a firewall blocks clients. It also sends packets to whoever owns a mistyped address |
| Clients report silence, and the gateway suspects the forwarder | That path exists for dead forwarders, and needs two meetings. It ends in a fence, after which the process registers again and gets new classes |
| The forwarder counts admitted members that never sent a datagram | Built. It uses counters that the loops already publish, so the packet path is unchanged |

The evidence is two members without contact for 2 s while no client at all is heard. A forwarder with one working client is never suspected.

That leaves an idle forwarder whose first class is wholly behind a firewall. The class would move, fail again, and drain one idle forwarder after the other. So the leader treats the report as a suspicion: it lasts 30 s, covers at most about half of the forwarders, and becomes permanent only if the same meeting then has media elsewhere. Only a process that no client has ever reached can be excluded permanently. Otherwise a short outage of a zone's uplink, or two clients that stay silent on purpose, could remove forwarders until someone restarts them.

## Result

With real processes on a shared machine, the first picture arrived 4.4 s after the second member joined the wrong forwarder (`TestMoveClassOffForwarderWithWrongPublicAddress`, one run).

The suspicion is not stored. A new leader gives the forwarder one more class, which moves in the same way.
