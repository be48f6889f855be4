# loaded-moves

**Open.** Found by a model that ran [the scenarios](../promise-check.md#scenarios).

**How it showed.** Planned moves off a throttled forwarder freeze main tiles for up to 0.5 s at p99, against the 300 ms of `hot-forwarder.yaml`.

**Cause.** Not traced. An adoption interrupts media for a round trip, and the late forwarder delays the keyframe at which it stops.

**Failed attempts.** The case `moves-off-throttled-forwarder`, on 24 paired seeds from 7500001:

| Change | Seeds above 300 ms | Mean p99, ms | Main tile frozen, s/h |
|---|---|---|---|
| None | 17 | 324 | 11.3 |
| Viewers wait 30 ms instead of 150 ms for a moved publisher's keyframe | 16 | 321 | 12.3 |
| The successor replays the main tile for 700 ms instead of 400 ms | 17 | 324 | 11.3 |
| Speakers wait for a keyframe too | 23 | 432 | 14.9 |
| New connections for everybody | 19 | 339 | 4.2 |
| Every viewer of a late loop hands over at once | 10 | 289 | 8.4 |

The last held on 20 further seeds (11 to 6). It was not kept, because it raised the frozen time of galleries on links of 2 to 20 Mbps from 1.4 to 4.6 s/h, and that at round trips of 100 to 250 ms from 14.7 to 18.5 s/h.

**Test.** `TestKnownBugsOfOverloadAndFailover`, expected to fail.
