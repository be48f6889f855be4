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

## Related findings

- The pacer saves only 20 ms of budget. A loop that is 60 ms late then sends a fraction of each viewer's rate and falls further behind. A late service now gets the budget of its lateness, up to 100 ms. This was found by reading the code and was not measured alone.
- Keyframe and repair requests used to wait in the same queue as the late viewers that needed them. They now leave at once.
- Recovery by the square of the spare capacity took over 25 s when base layers alone used 80% of the egress limit. Admission has reserved the egress of every layer, so recovery is now linear in the spare capacity.
- Capacity was assumed to be 2.5 Gbit/s per loop below 50% utilization. In a school hour, utilization is nearly proportional to load from 30% on (250 viewers at 0.27, 450 at 0.50, 745 at 0.76 to 0.92), and the true figure is about 1.6 Gbit/s. Capacity is now measured from 30%.
- A gallery on a link at 88% froze for 7 s after a move. All tiles shared the link equally, so all became late, paused, and restarted with keyframes. Backlogged base-layer tiles are now served by priority. A reduced scenario did not reproduce the freeze; its migration freeze at p99 was 267 ms before and 133 ms after, in one run each.
- A forwarder with four loops lost a third of its egress when two more started on its cores and took its refused members. The guess was the write lock of the shared relay socket. A lock-free send gave one better and one worse run, and a profile showed the cores 97% busy, so it was not kept.
