# joins-exceed-5s-untraced

**Found by** model developers, in the simulator, before b5090c41.

**How it showed.** Four joins took 5.1 to 7.7 s in `breakout-rooms.yaml` (recorded in 8c10a363), and one took 5.3 s in `school-day-hundredth.yaml` (ca88b010). Neither run was traced.

**Not reproduced.** The model tester `verify-overload` repeated both simulations in full, once per build.

| Run | Sessions | `refused_session_share` on b5090c41 | With the later overload fixes |
|---|---|---|---|
| `breakout-rooms.yaml --packets --seed 7001` | 12,138 | 0 | 0 |
| `school-day-hundredth.yaml`, seed 21 | 25,010 | 0 | 0 |

The longest admission of the school day was 1.6 s on both builds.

**Cause and fix.** Unknown. Both had ended before b5090c41, and the commits between were not bisected. A seed repeats only on one binary, so these runs do not prove a fix, and no run is left that could be an expected failure. Both scenarios still require `max_refused_session_share: 0`.

The known causes of late answers have expected failures of their own: [join-unanswered-on-lossy-path](join-unanswered-on-lossy-path.md), [address-change-stalls-handshake](address-change-stalls-handshake.md) and [overload-delays-join-answers](overload-delays-join-answers.md).

**A related figure.** A newcomer in a silently lost zone [took 8.9 s](recovery-exceeds-stated-time.md), because it tried both lost gateways. That run was not repeated.
