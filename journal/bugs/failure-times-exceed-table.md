# failure-times-exceed-table

**Found by** a model's review of the journal, which compared recorded runs with the table in docs/guarantees.md.

| Recorded time | State |
|---|---|
| A restart of every node took 12, 27 and 47 s, against 2 to 10 s | Did not show. Those runs preceded [a fix](../zone-loss.md#after-every-process-has-restarted). Ten further restarts took 2.5 to 3.9 s |
| A primary with a blocked relay port was left after 30 s | [Fixed](fallback-strands-member.md), and not timed on real processes |
| Re-homing took 7.4 s at p99 on VMs with steal time | Not repeated, because it needs those VMs |

The runs are `TestKeepPromisesDuringFaults` on four shared cores, with seed 5611 and ten times `kill:all`, and with seed 5612, `-features -shards 1` and one fault of each kind below. Each time ends when the check finds the service complete for every class, so it is an upper bound of the table's.

| Fault | Killed | Paused |
|---|---|---|
| Forwarder | 2.3 s | 1.0 s |
| Owner gateway | 2.8 s | 2.3 s |
| Global leader | 2.4 s | 1.1 s |
| Zone controller, which has no effect | 1.6 s | |
| Zone | 1.7 s | |

That check is too coarse to confirm the table's 1.6 s for an owner and 0.8 s for the leader. Partitions were not timed.
