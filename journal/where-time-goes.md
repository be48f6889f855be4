# Where the school hour's time goes

## Method

```sh
go build -o galemeet ./cmd/galemeet
go run ./journal/time-profile run ./galemeet bench scenarios/school-hour.yaml --scale 5 --seed N
```

Real processes of 0f57d7f8 on one otherwise idle 32-vCPU AMD EPYC VM, over loopback: 7 forwarder cores, 2 control cores, and 5,400 to 5,600 sessions with full media. **That is 3% of the 180,000 joins of a real hour**; no more machines were available. Cells are the range of the seeds 9510002 to 9510004, which pass. Seed 9510001 failed: its host withheld 14 s of CPU time, 0.65% of its joins were refused at first, and its first frames took 1.7 s at p99.

A lesson runs in real time, so machines do not finish. The phases are those of each session. [The program](time-profile/main_linux.go) reads every thread's user time, kernel time and time in the run queue each 200 ms, and samples whether it waits for a disk.

## The table

| Phase of a session | Half | 90% | 99% | Last | Long tail |
|---|---|---|---|---|---|
| **Limit** of the first frame: 7 round trips of its own link | 207 to 209 ms | 415 to 418 | 646 to 660 | 699 | 0.28 s |
| Join acknowledged | 216 to 236 ms | 408 to 446 | 814 to 839 | 1,534 to 1,627 | 1.1 to 1.2 s |
| First frame | 523 to 551 ms | 831 to 865 | 1,220 to 1,300 | 1,937 to 2,207 | 1.1 to 1.4 s |
| First frame over the limit | 2.5 to 2.6 | 2.0 to 2.1 | 1.9 to 2.0 | 2.8 to 3.2 | |
| Freeze after the forwarder's kill, 800 to 850 viewers | 242 to 258 ms | 321 to 343 | 349 to 741 | 611 to 1,087 | 0.3 to 0.8 s |

The 7 round trips are TCP, TLS, the WebSocket's upgrade, the join, ICE and two flights of DTLS. The limit omits the publisher's path and the keyframe's transmission, so no implementation of this protocol reaches it.

| Share of the cores' time | Computing (user) | Sending and receiving (kernel) | Idle, waiting for packets | Threads waiting for a CPU | Threads waiting for a disk |
|---|---|---|---|---|---|
| Forwarders, 0 to 30 s, in which 96% of the classes' members arrive | 16 to 18% | 24 to 26% | 56 to 60% | 0.2 | 0 |
| Control plane, 0 to 30 s | 47 to 51% | 27 to 29% | 21 to 27% | 5.0 to 6.7 | 0.07 to 0.09 |
| Forwarders, 30 to 60 s | 21 to 23% | 39 to 41% | 36 to 40% | 0.3 to 0.4 | 0 |
| Control plane, 30 to 60 s | 26 to 28% | 21 to 22% | 51 to 53% | 2.5 to 2.8 | 0.01 to 0.03 |
| The 6 surviving forwarders, 60 to 65 s | 24 to 26% | 45 to 47% | 28 to 30% | 0.3 | 0 |

Kernel time also has the scheduler and the store's writes. Capacity is 568 to 584 smooth viewers per server core, against a [roofline](school-hour-roofline.md) of 1,450: 2.5 times the limit.

| Why the last first frames were last | All sessions | Slowest 10% | Slowest 1% |
|---|---|---|---|
| Mean round trip | 34 to 35 ms | 61 to 63 | 69 to 76 |
| Downlink below 3 Mbps | 10 to 11% | 36 to 39% | 45 to 54% |
| The scenario discards the first acknowledgement | 1% | 9 to 11% | 29 to 33% |
| Mean time until the acknowledgement | 248 to 270 ms | 515 to 549 | 847 to 928 |

## What stands in the way

- The tail is the clients' own links and an injected fault, not a slow server: twice the round trip, narrow downlinks, and a repeated request.
- In the storm, the two control cores are 73 to 79% busy, and 5 to 7 threads wait for them. The median acknowledgement takes about 100 ms more than its four round trips.
- About 300 ms of the median first frame follow the acknowledgement, of which three round trips are 90. [The rest](first-frame.md) is the wait for a keyframe and its transmission.
- Two thirds of a forwarder's busy time are the kernel's, which on loopback includes the receiver's side. 28 to 30% stay idle after a failure on purpose: [admitting more](bugs/admission-leaves-no-margin.md) froze base layers.
- The slowest 1% of the freezes have no trait in common in these figures. They are 8 viewers per run.

Nothing was changed for speed. b5090c41 at scale 6.5, alternating on the same seeds, passed 1 of 4 runs, with 771 per core. Two broke a safety check once, and three refused joins. Its first frames took 559 to 647 ms at the median, and its survivors were 91 to 96% busy.
