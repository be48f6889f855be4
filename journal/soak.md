# Soak

`galemeet bench scenarios/soak.yaml` at commit `ca5c25f`: 45 minutes, 15 periods of about 1,000 joins in 20 s, 45 faults. Real processes on 4 reserved vCPUs of a 32-vCPU AMD EPYC VM shared with other work. One run.

It passed: 20,840 sessions, no violation, no refusal, longest fault freeze 1,011 ms.

Each node's `/metrics` was read every 10 s. The table sums each role at the idle point that ends a period. Some nodes were restarted by the faults; five forwarders, five gateways, one global controller and all zone controllers ran throughout.

| Role | Resident MB, period 1 / 8 / 15 | Heap in use, MB | Goroutines | File descriptors |
|---|---|---|---|---|
| 9 forwarders | 468 / 576 / 631 | 208 / 264 / 303 | 424 / 405 / 386 | 199 / 192 / 186 |
| 6 gateways | 270 / 279 / 290 | 62 / 64 / 74 | 631 / 695 / 676 | 152 / 159 / 157 |
| 9 zone controllers | 299 / 308 / 309 | 48 / 49 / 48 | 547 / 549 / 551 | 179 / 180 / 180 |
| 3 global controllers | 165 / 210 / 227 | 71 / 96 / 97 | 690 / 667 / 649 | 212 / 205 / 199 |

The three store databases took 48 / 49 / 53 MB. They hold attendance events for 48 hours, so they cannot be flat within 45 minutes.

## The forwarders' memory was not flat

A forwarder with no meeting still held 14 MB of packet logs after a collection. The loop's burst builder kept pointers to the slots of earlier bursts, and through them whole ended meetings. That is bounded by the builder's size, but fills slowly. Closing a meeting now clears the builder. After six classes had ended, the live heap of one forwarder was 16.8 MB without the change and 4.2 MB with it.

The soak has not been repeated since that change.
