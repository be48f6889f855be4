# A reduced frame rate in place of a suspension

**Problem.** 81% of the thumbnails' frozen time is tiles whose base layer does not fit. The lowest of three temporal layers has a quarter of the pictures and 54% of the bytes.

Simulated on stepping Wi-Fi and mobile links, 10 seeds, with temporal layers at every source. Without them, thumbnails are frozen for 270 s/h.

| Policy | Thumbnails frozen, s/h | Other effects |
|---|---|---|
| Temporal layers, but no reduction | +7 ± 2 | |
| Suspended tiles get the rate that is left, within the limits of enhancement layers | −20 ± 8 | |
| The same within the limits of base layers (chosen) | −38 ± 9 | None worse |
| All thumbnails are reduced before one is suspended | −110 ± 10 | Smooth sessions −11 points: a reference tile must render 95% of its pictures |

On `home-population.yaml` with `temporal_layers`, 65 seeds from 8830001, the chosen policy takes thumbnails from 25.7 to 23.8 s/h (−1.9 ± 0.3), and main tiles from 5.3 to 5.8 (+0.5 ± 0.3).

**Decision.** The forwarder reduces any source that has temporal layers, as those of Safari and some Chromebooks do. The browser client still prefers `L3T1`: by arithmetic, temporal layers add a quarter to the base layer's packets.

**Browsers.** In `frame_rate.test.js`, Chromium and Firefox decoded 24 to 25% of the pictures of Chromium's `L3T3_KEY`, in three runs each. Check 7 covers changes of the frame rate.

**Bottleneck.** The reference allocation takes 85% of the link at the full frame rate, so about one more tile fits. **Next idea:** ask a publisher for temporal layers only while a viewer needs them, and let a viewer choose more thumbnails over smooth ones.
