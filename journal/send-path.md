# The send path

## Problem

A kernel send costs several times the encryption of its packet, and most of that cost is per message, not per datagram. UDP segmentation offload (GSO) puts several datagrams in one message only if they have one size. A default picture has six packets of three sizes, and thumbnails and audio arrive at other times.

Unless stated, figures are from real processes on an otherwise idle 32-vCPU AMD EPYC VM without AVX-512, over loopback, where the sender also pays for delivery. The CPU of identical runs differs by up to 15%.

## Design

Each event loop owns a socket, its viewers and a copy of each packet log. Loops exchange sources through the relay protocol, in memory. The alternative, one log read by all loops, needs atomics on the hot path and a second mechanism for other forwarders. It was not built. Each loop has its own port, because `SO_REUSEPORT` would scatter a meeting over all loops and move a client to another loop when its address changes.

A viewer is served when its main tile's picture is complete. A planner sorts its packets by size, pads neighbours to one size, and puts audio last in each message.

## Each change alone

Forwarder cores for 600 lecture viewers and 350 class viewers, on one pinned core. Each row removes one thing from commit `fb1ab39`. Three runs each, four at a time.

| Variant | Lecture | Class | Messages per picture, lecture / class |
|---|---|---|---|
| Everything | 0.45, 0.45, 0.57 | 0.38, 0.39, 0.40 | 1.8 / 2.3 |
| The same binary again, as a control | 0.43, 0.46, 0.47 | 0.38, 0.38, 0.39 | 1.8 / 2.3 |
| No GSO | 0.73, 0.76, 0.90 | 0.62, 0.66, 0.68 | one per datagram |
| No padding beyond 16 bytes | 0.53, 0.57, 0.63 | 0.51, 0.51, 0.54 | 2.9 / 6.1 |
| No padding in the header extension | 0.42, 0.52, 0.54 | 0.37, 0.37, 0.37 | 2.0 / 2.4 |
| No huge pages | 0.40, 0.41, 0.55 | 0.37, 0.39, 0.43 | 1.8 / 2.3 |
| No prefetching | 0.44, 0.48, 0.56 | 0.39, 0.39, 0.45 | 1.8 / 2.3 |

The control row was meant to measure VAES, but this machine cannot run that code; `vector-aes-gcm.md` has its figures.

- **GSO saves about 40%, and padding 20 to 25%.** Padding costs 3.6% of a lecture's bytes and 6.4% of a class's.
- **Padding in the header extension** lifts RTP's limit of 255 bytes, so that a picture can be one message. It saved 11% of a lecture's messages and no CPU. The expected gain was small anyway: each audio packet must end a message, and there are 1.67 per picture. Commit `ac27eee` has it; it was removed, and returned for audio (`forwarder-cpu.md`).
- **Huge pages** helped the load generator and did nothing here. Commit `fb1ab39` has them; they were removed, and returned after a finer measurement (`forwarder-cpu.md`).
- **Prefetching** is not resolved at this load, where the viewers fit the cache. With 4,000 class viewers in virtual time and no kernel (`BenchmarkLoop`, on a shared VM with AVX-512), a picture took 8.6 to 9.5 µs instead of 11.8 to 13.2. It stays.
- **Coalescing was not measured alone.** With a delay of zero the loop rescheduled one publisher forever without reading the clock. That latent livelock is fixed, but the variant was not run again. Coalescing adds about 9 ms to the median delay of a class's pictures, compared with a lecture's.

## Binding loops to cores

Near saturation, loops reported more utilization than the process used CPU, and shed layers with CPU to spare. The threads spent 0.1 to 0.3 cores waiting on run queues. Binding alone added 3,000 context switches per second, because each Go timer wakes a locked thread through another one. Binding, with `nanosleep` instead of a timer and one spare processor for the other goroutines, did help. Alternating runs of 36 s on 2 cores:

| Load | Unbound | Bound (`11d26de`) |
|---|---|---|
| 2,200 lecture viewers | failed twice; p99 delay 100, 100 ms | passed twice; 74, 59 ms |
| 1,500 class viewers | failed; 73% smooth, 127 ms | failed; 100% smooth, 103 ms |

The CPU per packet is the same. The gain is in the tail, which decides the capacity.

## Roofline

`BenchmarkRoofline` only copies, encrypts and sends ideally grouped pictures. It reaches 2,030 lecture viewers per core (1,907 to 2,090) and 1,420 class viewers (1,385 to 1,479). The largest passing loads are 54% and 49% of that, so **the target of 70% is missed**. Per CPU-second at those loads, the forwarder reaches 64 to 71% and 59%.

A profile at 75 to 85% utilization has 68 to 74% of the samples in the kernel, mostly segmenting, queueing and freeing packets on behalf of the loopback receivers, and about 10% in AES-GCM. No function of ours has more than 2%. The distance to the roofline is:

1. Headroom of 15 to 25% for the keyframes and handshakes of the arrivals, which the p99 limit of 100 ms requires.
2. Input, which the roofline omits: one feedback packet per two pictures, and the publishers.
3. Cursors, estimation and allocation.

## Large runs that failed

- **`school-hour.yaml`** at scales 3 and 3.6 had one or two isolated base-layer freezes of 0.6 to 1.1 s in three of six runs with the current shedding rule. The links had no loss and the forwarder was loaded. The histories were not kept, so the cause is open. The lengths are near one and two keyframe request intervals, which suggests a cursor that pauses and waits for a keyframe.
- **`forwarder-crash-20k.yaml`** saturates the whole machine at about 11,000 viewers: the generator falls seconds behind, so the run is invalid. With every vCPU busy a datagram costs 9.5 µs instead of 3.4, probably because vCPUs share physical cores. That run also had the false starvation alarms of `load-shedding.md`. At scale 0.35 every criterion holds except the viewer count.
- **`provider-collapse.yaml`** at full size is invalid for the same reason (generator delay 22 ms at p99). At scale 0.5, 3 of 4,938 downshifts took 2.2 s.
- **One meeting of 4,800** on 8 loops, arriving in 10 s, put the generator 1.6 s behind. It has no valid measurement.
