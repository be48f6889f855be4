# Scoring against the schedule, not against what clients did

## Problem

The score decides the headline figure, so a server must not be able to raise it by behaving badly. The definition leaves open which tiles a viewer was due, and how gaps at the edges of exclusions count.

## Which tiles are scored

| Option | Outcome |
|---|---|
| The subscriptions that the client recorded | Not built. A server that never announces a speaker would leave every viewer smoothly watching the wrong source, and one that flaps would earn a 2 s exclusion each time |
| A tile timeline fixed by the plan | Not built. A refused publisher would hold a tile that a real client gives to someone else |
| One pure function of the present state, called by both sides | Built. The client passes what the servers announced, and the checker passes the schedule and the admissions. Both agree once the announcements have arrived |

A gateway changed to announce only the first speaker scored 23% smooth on smoke.yaml with speaker changes, against 100% unchanged (real processes, one run each).

## Readings chosen

| Question | Choice | Why |
|---|---|---|
| Enhancement in actual or nominal bytes | Nominal rate of the rendered layer | With each second capped at 1, a frame size variation of 0.2 alone would cost about 1.5% (estimated), and the capacity scenarios require 0.98 |
| Expected pictures from the sender's record or the frame rate | Frame rate | A publisher records nothing while it has no transport, which would hide a failover |
| A gap that an exclusion cuts | Each remaining part must reach 183 ms itself | Every gap after a reduction starts about one delay before it, in capture time. Counting those slivers would charge the exclusion's own freeze |
| A downshift at the first fitting picture | It must hold for 500 ms | Otherwise a pause between two bursts at the old layer passes |
| A capacity change just before a fault | Not counted if the exclusion starts before the shift is complete or late | No server can finish it. school-hour has about 2 counted reductions per second, and a fifth of its viewers are on the killed forwarder |

## Wrong guesses

- A synthetic flawless school hour still showed seven thumbnail freezes. A tile can enter the reference with no change of its own: another tile ends, or the viewer becomes the speaker and needs no audio. It is affected by that subscription change, and now has its exclusion.
- A session first counted as admitted whenever its join was acknowledged. In overload.yaml 18 of 393 got in after more than 5 s of refusals, and were then both refused and admitted but not smooth: the share before the event was 0.947, against 0.992 for the other 375. The deadline now decides both. Their wait had also been reported as a lost base layer.
- The history of a run that was still going showed 56,000 violations, all of them records not yet written. The table now says only that the history is incomplete.

Enhancement is now measured in delivered bytes, and late admissions are scored: see [the stricter benchmark](stricter-benchmark.md).
