# A network path with segmentation offload

## Problem

On loopback, a third of a forwarder's CPU time is softirq work for its receivers: segmenting each message (14%), queueing the datagrams, and freeing them after they are read (6%). A network card charges none of that, so changes were judged partly by a cost that no operator has.

Commit 9528287 added the path, and is its baseline. [school-hour-bottlenecks.md](school-hour-bottlenecks.md) has its runs.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Cleanup | Unnamed namespaces. The bench executes itself again in a new one, and holds the servers' by a descriptor | `ip netns add` survives SIGKILL |
| Addresses | The same 127.x addresses, with `route_localnet` | Other ranges would change plans, provider groups and histories |
| Who receives | Threaded NAPI, pinned to the harness's cores, under [`SCHED_FIFO`](full-cpu-admission.md#open) | Plain veth receives on the sender's core. RPS cost the sender 20 to 47% more in a prototype, probably for its interrupts |
| Wake-ups | Receive threads poll every 0.5 ms | Otherwise the sender wakes a thread on another core for each batch |
| Loss | A queueing discipline, which a full ring of 256 packets stops. Any drop invalidates the run | A prototype without one lost up to 2.1% |
| Order | Two queues per forwarder core. All cores of one forwarder choose among them by the flow's hash | With a queue per core, a goroutine that changes its core reorders packets, which check 6 reports |
| Segmentation | The generator splits the messages (`UDP_GRO`) | The kernel: below |
| The servers' input | Received on the generator's core, as on loopback | A real server pays for that softirq, so both paths flatter it |

## `UDP_GRO` in the generator

`school-hour.yaml --scale 5.8 --seed 381002`, real processes on an idle 32-vCPU AMD EPYC VM without AVX-512, one run each, from 50 to 59 s:

| Who segments | Harness cores | Cores per forwarder, for 868 viewers |
|---|---|---|
| The kernel's receive threads | 12.1 | 0.74 |
| **The generator** | 10.1 | 0.66 |

I expected no effect on the forwarders, which send the same messages either way. Two causes are likely, and were not separated: vCPUs share physical cores with the harness, and a message's pages now return to the sender's core, as after a network card's completion interrupt. **So a cheaper harness looks like a faster server.** After any change to the generator's cost, measure the old servers again with the new generator.

`peerbench` leaves `UDP_GRO` off, because the other SFUs send no segmented messages.

A receiving device that finds a socket with `UDP_GRO` holds each single datagram until the next kernel tick, to merge it with later ones: the median delay was 3.7 instead of 0.54 ms. The bandwidth estimator would see that. The device therefore stays in the servers' namespace, where it finds no such socket, and the clients get a macvlan device on top of it.

## Limits

veth has no driver, DMA mapping or doorbell, and no physical card was measured. Relays and signaling between servers stay on loopback. A forwarder measures its initial cost factor by sending to itself, which is loopback too.
