# keyframe-fan-out

**Found by** a model tester, with small simulated scenarios.

**How it showed.** With 60 viewers near the egress limit, keyframes of 16 times a mean picture caused 4 to 43 base-layer freezes in each of 6 seeds. At 10 times, 35 to 90% of the sessions were not smooth, because their audio was late.

**Cause.** The ledger holds mean rates, and only each viewer's link limited a keyframe's layers. Audio had priority only within one session, so it waited for the other sessions' keyframes.

**Fix.** At a keyframe's first packet, its source grants layers only while all copies fit the loop and the egress within a keyframe's transfer time. While the services wait for the egress limit, all audio leaves every 40 ms. Those seeds then have no freeze and no late audio.

The governor still took such a keyframe's lateness for overload: see `keyframe-bursts-shed-layers.md`.

**Not tried.** A limit on the bytes of one service would also bound the audio's wait, but would hide a lasting overload from the governor, which reads the lateness.

**Cost.** The enhancement ratio of the audio scenario fell from 0.90–0.93 to 0.88–0.92. That of the other rose from 0.42–0.61 to 0.52–0.63. The CPU time was not measured.

**Test.** `TestLoadedForwarderKeepsBaseLayers`.
