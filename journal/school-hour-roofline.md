# The roofline of the school hour

## Problem

`BenchmarkRoofline` sends fixed lecture and class pictures, one at a time, on loopback, and receives nothing. It gives no bound for the school hour, where input is a fifth of the forwarder's time, and it is no upper bound either: sending three pictures together is legal, and cheaper.

## Method

```sh
sudo go test ./internal/loadtest/roofline -run '^$' -bench . -benchtime 1x
```

The workload is a scenario's own plan at half its duration: each viewer's tiles in the reference allocation for its link, frames of the scenario's size distribution, the publishers' packets and Chromium's feedback. One thread receives, decrypts, copies, encrypts and sends that in real time, every 4 ms. It has no keyframes, joins, loss, pacing or estimation. A run fails if one datagram is lost.

| Choice | Legal range |
|---|---|
| Pictures per service | 1 to 3. Three take 100 ms, so audio meets its 200 ms also on a full link, and the median picture its 150 ms. A fourth exceeds the 120 ms of an Opus packet |
| Packets | The publisher's, arranged by the forwarder's planner; or each frame cut again into one size per service, at most 1,252 bytes. Layer frames are never merged, because that probably breaks hardware decoders |
| Padding | Only within 85% of the viewer's link. The forwarder's limit of 9% of the egress does not apply |

Figures are from an idle 32-vCPU AMD EPYC VM without AVX-512, at a nominal 2.445 GHz. Eight copies ran at once on four vCPUs each, because forwarders also share their physical cores. Cells are the median and range of those, in viewers per core. One copy alone, on another such VM, was up to 36% faster.

## Result

| School hour | Messages | Datagrams | Egress, kbps | Loopback | veth |
|---|---|---|---|---|---|
| 1 picture, publisher's packets | 37 | 219 | 1,547 | 1,624 (1,389 to 1,743) | 2,825 (2,719 to 2,935) |
| 1 picture, cut again for few bytes | 30 | 240 | 1,524 | 1,643 (1,577 to 1,711) | 3,070 (2,929 to 3,286) |
| 2 pictures, publisher's packets | 24 | 206 | 1,566 | 1,959 (1,842 to 2,248) | 3,451 (3,195 to 3,630) |
| 2 pictures, cut again for few bytes | 15 | 230 | 1,571 | 1,976 (1,916 to 2,171) | 3,887 (3,634 to 4,038) |
| 3 pictures, publisher's packets | 20 | 201 | 1,569 | 1,965 (1,817 to 2,125) | 3,504 (3,407 to 3,606) |
| 3 pictures, cut again for few bytes | 10 | 227 | 1,590 | 2,141 (2,034 to 2,208) | 3,987 (3,829 to 4,158) |
| **3 pictures, cut again for few datagrams** | 10 | 204 | 1,703 | **2,182** (2,124 to 2,223) | **3,992** (3,798 to 4,127) |

Rates are per viewer and second. Every form also receives 50 datagrams.

| Per viewer and second | Roofline, loopback | Forwarder, loopback | Roofline, veth | Forwarder, veth |
|---|---|---|---|---|
| CPU time | 458 µs | 1,070 µs | 251 µs | 830 µs |
| Nominal cycles | 1.12 million | 2.62 million | 0.61 million | 2.02 million |
| Messages, sent and received datagrams | 10, 204, 50 | 54, 238, 53 | 10, 204, 50 | 54, 238, 53 |
| System calls | 3.8 | About 8, on a shared VM | 3.8 | |
| Compulsory cache misses | 3,600 | | 3,600 | |

The forwarder's columns are single runs of `school-hour.yaml` at 78% of a core: 1bae2d4 at scale 4.8, and 9528287 at 6.3. **It reaches 43% of the roofline on loopback and 30% on veth.** The VMs expose no performance counters, so cycles are CPU time at the nominal clock, and the misses are computed: the cache lines of all datagrams, each of which passes between two cores. A forwarder's own misses were not counted.

Six of the nine server cores carry the load after the kill, so the roofline in smooth viewers per server core is **1,450 on loopback and 2,660 on veth**. The targets of 750 and 1,200 are 52% and 45% of that.

| Viewers per core | Lecture, loopback | Class, loopback | Lecture, veth | Class, veth |
|---|---|---|---|---|
| `BenchmarkRoofline` | 1,558 (1,445 to 1,828) | 1,350 (1,032 to 1,525) | | |
| 1 picture, publisher's packets | 2,002 (1,950 to 2,069) | 1,314 (1,217 to 1,442) | 4,314 (3,638 to 4,782) | 2,656 (2,391 to 2,834) |
| 3 pictures, publisher's packets | **2,650** (2,155 to 3,222) | 1,912 (1,411 to 2,113) | 5,856 (4,970 to 6,324) | 3,388 (3,180 to 3,755) |
| 3 pictures, cut again for few datagrams | 2,616 (2,258 to 3,116) | **2,099** (1,759 to 2,214) | **6,218** (5,495 to 6,988) | **3,592** (3,147 to 3,957) |

## What I had guessed wrongly

- **Cutting again does not remove the padding.** Frame sizes vary by 20%, and each frame's last datagram must be padded to the common size. With the best size for each single service, the egress is about that of today's planner. One size per source would be worse. What cutting buys is one message per service: 1 to 9% on loopback, and 9 to 14% on veth.
- **The third picture gains at most 2% with the publisher's packets**, because a stream's packets keep their order and so need about as many messages. The second gains 21%.
- System calls do not matter. Messages and bytes do.

`AF_XDP` is outside this bound. In copy mode it has no segmentation, and a prototype on veth was slower than segmented messages.
