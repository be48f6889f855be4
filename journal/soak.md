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

## Second run

Commit `3a81077`, seed 9045, on a 5-vCPU AMD EPYC VM of its own. It passed: 21,152 sessions, no violation, no refusal, longest fault freeze 1,077 ms. 34 sessions were not smooth, 23 of them for a late first picture; they were not examined.

| Role | Resident MB, period 1 / 8 / 15 | Heap in use, MB | Goroutines | File descriptors |
|---|---|---|---|---|
| 9 forwarders | 413 / 452 / 458 | 122 / 140 / 156 | 421 / 399 / 395 | 179 / 171 / 167 |
| 6 gateways | 531 / 545 / 547 | 214 / 241 / 209 | 637 / 674 / 593 | 140 / 144 / 135 |
| 9 zone controllers | 320 / 329 / 332 | 49 / 51 / 54 | 459 / 541 / 545 | 143 / 162 / 165 |
| 3 global controllers | 383 / 411 / 420 | 171 / 152 / 176 | 710 / 687 / 668 | 209 / 201 / 194 |

The databases took 50 / 52 / 56 MB. In the second half, the forwarders' resident memory grew by 1% instead of 10%. Their heap, which is read without a collection, still rose by 2 MB each. Gateways and global controllers now start with a resident minimum heap.

## Third run

Commit `8c68472`, seed 12145, on an 8-vCPU AMD EPYC VM of its own, shortened to 12 periods: 36 minutes and 36 faults. It passed: 16,498 sessions, no violation, no refusal, longest fault freeze 733 ms.

| Role | Resident MB, period 1 / 8 / 12 | Heap in use, MB | Goroutines | File descriptors |
|---|---|---|---|---|
| 9 forwarders | 454 / 484 / 463 | 151 / 130 / 155 | 412 / 431 / 442 | 176 / 178 / 181 |
| 6 gateways | 538 / 550 / 548 | 233 / 231 / 243 | 703 / 720 / 675 | 140 / 143 / 138 |
| 9 zone controllers | 325 / 337 / 337 | 46 / 53 / 52 | 306 / 535 / 534 | 108 / 160 / 160 |
| 3 global controllers | 387 / 416 / 421 | 184 / 187 / 166 | 741 / 733 / 734 | 218 / 208 / 209 |

The databases took 50 / 52 / 57 MB. The zone controllers' goroutines and descriptors rose in three steps until period 7, and then stayed at about the level of the earlier runs. The global controller that was never restarted grew from about 130 to 145 MB resident; 36 minutes do not show whether that stops.

14 sessions were not smooth, all for their first picture. The three that were read are `first_frame` clients whose speaker changed within a second of their arrival. They unsubscribed about 0.1 s later or sooner, and no first picture was scored for them.

## Fourth run

Commit `321320dd`, seed 9410045, 45 minutes, on 4 vCPUs that it shared with other tests at a lower priority. It passed: 20,756 sessions, no violation, no refusal, longest fault freeze 663 ms, and one session that was not smooth.

| Role | Resident MB, period 1 / 8 / 15 | Heap in use, MB | Goroutines | File descriptors |
|---|---|---|---|---|
| 9 forwarders | 559 / 584 / 590 | 140 / 172 / 156 | 485 / 492 / 515 | 203 / 204 / 208 |
| 6 gateways | 607 / 655 / 668 | 186 / 245 / 254 | 828 / 841 / 897 | 163 / 163 / 170 |
| 9 zone controllers | 451 / 458 / 467 | 62 / 64 / 68 | 336 / 408 / 565 | 126 / 143 / 179 |
| 3 global controllers | 424 / 453 / 475 | 186 / 183 / 178 | 961 / 976 / 967 | 240 / 242 / 242 |

The databases took 50 / 52 / 53 MB. Resident memory grew by 1 to 5% in the second half. The first controller of each zone ended with about 95 goroutines and the others with 46. In the one that was plotted, that was a single step, and the total equals that of the earlier runs.
