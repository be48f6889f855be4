# When a forwarder sheds layers

## Problem

A forwarder must drop enhancement layers before base layers become late. A needless step is expensive, though: every change waits for a keyframe, so it costs viewers a layer for seconds and fails the capacity scenarios. The signal is lateness, the time for which the next due viewer has waited.

Figures are from real processes on an otherwise idle 32-vCPU AMD EPYC VM, one run each. The throttled runs were on a shared one.

## Rules tried

| Rule | Result |
|---|---|
| 30 ms late for 250 ms; steps of 12% every 700 ms | Too eager: 1,800 lecture viewers had an enhancement ratio of 0.97 at 82% utilization. Too slow: after losing half of its CPU, a forwarder delivered late pictures for 3.5 s |
| 80 ms late for 300 ms; step in proportion to the lateness | Fault freeze under the throttle of 1.5 s |
| Also shed everything after 120 ms of lateness with repeated stalls | Wrong: 2,000 lecture viewers had a ratio of 0.54. The process's own threads cause such stalls too |
| The same, from 110 ms of lateness | Still fired at 67% utilization (ratio 0.83 with 2,200 viewers) |
| Shed everything only if the process also got less than 0.6 cores | 2,000 lecture viewers pass with a ratio of 1.0 |

The last rule is in use, beside the second. The wrong guess was that a loop can tell from its own timing why it is late. The process's CPU clock tells it directly. `starved-forwarder.md` continues from there.

## Near saturation

In a school hour at scale 4.3, the handshakes of a failover made 3 of 6 forwarders shed, and they stayed so for over 15 s: 79% of sessions were smooth. Recovery needed a utilization under 92%, but a loop's batches shrink with its load. With 40% fewer bits, one still ran at 93%, while a neighbour served every layer on time at 99%.

- Recovery now follows punctuality: a quarter of the layers every 700 ms while no service is 50 ms late, and half as much after each trial that fails.
- Shedding saves little CPU, so lateness above 80 ms must also add up to 100 ms for half a second. Lateness under the egress limit sheds as before.

Neither was measured alone. A run at scale 4.4 with both, and with 15% less CPU per viewer, had 98.8% smooth sessions.

## Narrow links are served first

`assembly.yaml` was 98.0% smooth on real processes and 100% in virtual time, which had no egress limit. Under the limit, one keyframe for 300 viewers takes over 100 ms to send, twice a second. A wide link makes up for its wait at once. A link at 90% stands idle, needs a second to recover, and overflows a 50 ms queue with the burst that its lateness earns.

Simulation: an assembly of 400 under an egress limit, one run per seed; and 770 school-hour viewers on one loop that costs 25, 26, 27 and 29 µs per message, one run each.

| Order | Assembly, smooth | Saturated loop, smooth |
|---|---|---|
| By due time | 98.5%, 97.0%, 97.8% | 99%, not run, 94%, 72% |
| Estimate under 2.5 times the rate first, by up to 200 ms | 100% on 4 seeds | 100%, 88%, 87%, 49% |
| The same sessions get every other service | 100% on 4 seeds | 98%, 88%, 81%, 43% |
| Under 1.75 times the rate, every other service | 99.8%, then 100% on 3 | 100%, 99%, 78%, 66% |

The last is in use. Beyond saturation any preference costs something, because punctual services are small. The second row was worse on real processes: many viewers on clean links keep the initial estimate of 1.8 times their rate, and the others waited 300 ms behind them. Tolerating 130 ms of lateness instead of 80 gave 99%, 97% and 48% at 25, 27 and 29 µs, which is no clear gain.

On real processes, `assembly.yaml` was then 99.97% smooth on seeds 102 and 103, with a migration freeze of 167 and 133 ms at p99. The first run was invalid, because the generator was late during the joins.

## Base layers on a late loop

A loop that was 150 to 250 ms late delivered some pictures after 600 ms. What a service could not send, and every retransmission, waited for the whole queue again.

Simulation: about 315 school-hour viewers on one loop for 42 s. An uncommitted patch doubled the cost of sending for 1 s in every 7, and disabled the starvation rule. Cells are unexplained freezes at two loads, one run each. Repeats differ by a factor of 2 or more. The first cost model charges only messages, and overstates padding. The second also charges datagrams and bytes.

| Variant | First model | Second model |
|---|---|---|
| Before | 58, 160 | 267, 750 |
| Urgent sessions (a backlog, a NACK, or little headroom) get a third of the lateness | 8, 599 | |
| Their lead is at most 150 ms, and narrow links also wait beyond that | 2, 76 | |
| Also up to 250 or 300 ms of pacer credit | 12, 9 | 120, 657 |
| Only borrowed padding: up to 63 KB per wide link while 60 ms late | | 53, 52 |
| All of these, with half the wait for narrow links | | 18, 82 |
| Also shed after 300 ms if 160 ms late | | 7, 18 |

**None of these is in the product.** The candidate was the last row, with 180 ms, and with at most three urgent services per wide one. On three new seeds, freezes fell from 151, 67 and 77 to 8, 2 and 2, and the enhancement ratio rose from 0.74 to 0.81. A constant load just below saturation stayed 100% smooth, as did the simulated assembly on 3 seeds.

**Real processes did not confirm the gain.** On 6 cores of the shared VM, the variation between runs hid any difference:

| Run | Product | Candidate |
|---|---|---|
| 130 joins at once on a forwarder at 70 to 75%: violations | 0, 0 | 0, 0 |
| One of two forwarders is killed, and about 500 members re-home to a core that is then full: violations | 0, 2, 34, 1,050 | 0, 0, 905, 991 |
| The same: fault freeze p99 in s | 1.6, 2.3, 3.3, 2.7 | 2.3, 1.7, 3.0, 2.9 |
| A hot-forwarder of 3 forwarders: violations | 0, 0 | 0, 0, 0 |
| One of 8 unpinned forwarders, both invalid | 0 | 415 |
| Classes at 1.75 and 2.1 times one core's capacity | 0; 74 (invalid) | not run; 0 |
| Lectures at 1.8 times | 0 | not run |

Admission can overshoot during fast arrivals: at 1.75 times, it took 1,046 class viewers, and shedding left 22% of them smooth. Slower handshakes were not tried, because the school hour's fault freeze is already 1.3 to 1.4 of the permitted 1.5 s. The next idea is to shed when re-homing commits more than the capacity, before the loop is late.

## Related findings

- The pacer saves only 20 ms of budget. A loop that is 60 ms late then sends a fraction of each viewer's rate and falls further behind. A late service now gets the budget of its lateness, up to 100 ms. This was found by reading the code and was not measured alone.
- Keyframe and repair requests used to wait in the same queue as the late viewers that needed them. They now leave at once.
- Recovery by the square of the spare capacity took over 25 s when base layers alone used 80% of the egress limit. Admission has reserved the egress of every layer, so recovery is now linear in the spare capacity.
- Capacity was assumed to be 2.5 Gbit/s per loop below 50% utilization. In a school hour, utilization is nearly proportional to load from 30% on (250 viewers at 0.27, 450 at 0.50, 745 at 0.76 to 0.92), and the true figure is about 1.6 Gbit/s. Capacity is now measured from 30%.
- A gallery on a link at 88% froze for 7 s after a move. All tiles shared the link equally, so all became late, paused, and restarted with keyframes. Backlogged base-layer tiles are now served by priority. A reduced scenario did not reproduce the freeze; its migration freeze at p99 was 267 ms before and 133 ms after, in one run each.
- A forwarder with four loops lost a third of its egress when two more started on its cores and took its refused members. The guess was the write lock of the shared relay socket. A lock-free send gave one better and one worse run, and a profile showed the cores 97% busy, so it was not kept.

## The ledger

The rules above are no longer in the product. They waited for a detector, which read the process's CPU clock and so never fired with several loops, and they let re-homed viewers start at full quality on a full loop.

A true priority queue of base packets is impossible: a slot's packets leave in order, and a picture without its upper layer is a switch, which needs a keyframe. So the priority is applied to grants instead of packets. A layer is added only out of measured spare time, and a late loop, which never waits, has just measured its own capacity: the rate that it delivered.

Model: the real loop in virtual time with ideal links, a message costing three datagrams, 90% busy, whose costs then rise by a factor at once. Cells are the worst picture delay; no picture was skipped.

| Variant | 1.5 | 1.8 | 2.0 (base layers no longer fit) |
|---|---|---|---|
| Keep the delivered rate, measured from 60 ms of lateness (160 viewers) | 207 to 213 ms | 276 to 308 ms | 365 ms |
| Measure from 30 ms, and count a base bit twice (80 viewers, 20 runs) | 140 to 148 ms | 206 to 209 ms | not run |

The two changes of the second row were not measured apart, and its loop has fewer viewers. The first row shed too little in its first step, and the second step waits 500 ms for a keyframe. Shedding 62% of the bits saves only 44% of the time.

Wrong guess: that a saturated loop would fall to about 10 services per second and so make base layers very cheap. It still sends 42 messages per viewer and second, against 48 at layer 1, because the padding budget limits how many sizes share a message. Base layers cost 0.56 of full quality. A fixed period of 100 ms for shed viewers was not built: lateness gives the same batches with less delay.

Real processes, one run on a shared 32-vCPU VM, with the released admission: 2,023 class members on three forwarders of one core, one of them killed. No base-layer freeze; 0.003% of main-tile time frozen. Egress fell from 3.5 to 2.0 Gbit/s and rose to 2.6.

A publisher that sends ten times its rate to half of a full loop's viewers changed no layer of the other meeting in the model, whose worst delay was 118 ms. A policer alone cannot do that: it must let a screen's keyframe pass, which takes over a second at 12 Mbit/s. The cap on each late service of its viewers covers that second.

## Unreserved work after a failover

`galemeet simulate random-overload` froze base layers after a kill or throttle, nearly always together with a surge of cameras. The base cost fitted in the steady state; the traces showed loops saturated for one to three seconds. I did not isolate the work that filled them, and compared five changes on the 112 of seeds 1000 to 1127 that every variant finished.

| Variant | Failing seeds | Freezes in them |
|---|---|---|
| Before | 21 | 4,300 |
| No replays on a late or shedding loop | 21 | 2,128 |
| Never defer thumbnails | 18 | 2,258 |
| Unlimited padding while shedding, and periodic service while starved | 18 | 1,609 |
| The first and third, and no thumbnail starts above 80 ms of lateness | 14 | 1,113 |
| All of these, and no long sending rounds while starved | 15 | 1,388 |

The fifth row is in the product. The rule for thumbnail starts was not measured alone. Its first version charged the extra padding to each viewer's credit, so a loop that had just recovered could not pad at all, became late and shed again; the loop's unit test caught that. Charging nothing [froze narrow links](bugs/full-school-hour-freezes.md), so a link now earns more credit instead.

On 128 new seeds from 2000, failures fell from 28 to 18 and freezes from 3,920 to 2,650, and the mean smooth share rose from 0.839 to 0.860. **That is not the zero that the promise needs.**

## What filled the loops

The guess above was keyframes. It was wrong. A trace of each loop's counters every 250 ms, on eight failing seeds, showed five other kinds of work that no budget reserved.

| Work | What the trace showed | Change |
|---|---|---|
| Relays in a move | 63 Mbit/s from one loop whose viewers took 30. Demand was kept per source, and in a move a source has two streams. Each forwarder's link on one stream raised its subscription to the other, so both relayed every camera with every layer until the move ended | Demand is kept per stream |
| New publishers | 16,000 received datagrams/s against 4,000. Every camera that came on or re-homed was asked for all layers for 2 s | Only screens and a meeting's first two cameras are. A re-homed publisher keeps its previous demand, which the gateway remembers |
| Handshakes of joins | 50 joins per loop within a second, at 32 ms each. The last had no picture 2 s after their admission | The budget refuses a join whose handshake would wait over 1 s |
| Handshakes on a full loop | Members that had waited for capacity came with new connections, which took a third of a loop whose base layers took 76% | No handshake step begins above 80 ms of lateness. The earlier rule only spaced starts by 5 ms, which is less than one handshake on a slow core |
| Spare egress | Six loops each granted all of it, became 150 to 210 ms late together, shed and granted again | Each loop takes its share by sessions |

Two more came from reading. The speakers' upper layers are received however much is shed, so they are base cost. And loops were balanced by their full cost alone, so a loop of galleries could be filled with base cost.

| Variant | Seeds from 2000 | Failing | Of those, with over 10 counted freezes |
|---|---|---|---|
| Before | 128 | 18 | not counted |
| The two changes of demand | 128 | 13 | 4 |
| All seven, not measured apart | 188 | 11 | 0 |

Of the last 11, five fail check 8 after two faults. The rest have one to four freezes:

- A relay's replay counted as a rate of 230 to 270 kbps instead of 170, for several seconds. Galleries on links near their reference lost their last thumbnails. The meter now takes packets by their arrival from the publisher.
- A viewer at 70 to 88% of its link takes a full keyframe on top of a backlog.
- A client learns of a new camera before it learns that this member speaks, and drops a thumbnail for 250 ms. The checker excused that only if the subscription lay inside the freeze, but the forwarder gets it up to 250 ms later. It now asks only that the subscription follows the scheduled change and that the freeze ends within 2 s of that change.

`excessive-publisher.yaml` runs the 12 Mbit/s host on the whole product. The classes on its core have an enhancement ratio of 0.9918 with and without the excess in the simulator (two seeds), and 0.9917 on real processes (seed 1, 8 vCPUs of a shared VM).

## The tail

Each sweep used new seeds, and each followed changes in other areas too.

| Seeds | Failing | What the failures led to |
|---|---|---|
| 251 from 3000 | 6 | Two of check 8, for placement. Two on a throttled forwarder whose capacity returned by time. Two of the estimator |
| 320 from 5000 | 3 | A downshift that the link had not caused skipped 200 ms of timely pictures, and new thumbnails started before it had made room. Three handshake steps at once made a shedding loop 230 ms late |
| 510 from 6000 | 8 | Four were moves that their target had refused and the leader had cancelled. The member was still handed over, to its own forwarder. Two of check 8 after a throttle. Two of the estimator |
| 500 from 7000 | 5 | Not diagnosed: 7036, 7112, 7140, 7359, 7461 |

The last three rates do not differ significantly, so the gain of the changes between them is shown only by their tests and by the three seeds from 5000, which pass since. **That is still not zero.**

My gate on handshakes had a fault: a loop that deferred them and waited for its egress computed a wake-up time of zero, and with it a progress deadline in the past. Seed 4003 fenced a healthy forwarder twice.

## Stalls of the host

Real runs on a VM whose host withheld 12 to 20% of the CPU time failed at scale 3.6, with 69 and 124 moved meetings. `--stall 50ms` gives something like it: `school-hour.yaml --scale 0.45 --cpu-factor 8`. Cells are base-layer freezes.

| Variant | Seeds 1 to 5 | Seeds 1 to 8 | Simulated migration freeze p99, 4 seeds |
|---|---|---|---|
| The product, with the denial rule of `denied-cpu.md` | 100 | 138 | 200 to 233 ms |
| No denial rule | 4 | not run | not run; 333 to 433 ms on real processes |
| Thumbnails are delayed only after a confirmed denial | 203 | 224 | not run |
| And backlogs are skipped only then | 196 | 213 | 200 to 267 ms |
| No report at the third denial | 100 | 138 | 200 to 233 ms |
| A denial begins only at a second denied window within 150 ms | 6 | 26; 195 in seeds 9 to 16 | 200 to 267 ms |

**The denial rule buys its 100 ms in a move with freezes on a stalling host.** The first period of a quota looks like one stall. The last row is the next thing to try, on 20 seeds and on real processes; none of the variants is in the product.
