# interrupted-keyframe-delays-viewers

**Found by** a model developer, on seed 1004 of `simulate scenarios/unstable-links.yaml --packets --scale 0.5`.

**Symptom.** A publisher sent no keyframe for 3.5 s after an address change. Viewers who joined in that time had no picture of it.

**Cause.** The address changed after two packets of a keyframe, and the next packet arrived 633 ms later. The forwarder took that for the keyframe's transfer time, and so deferred newcomers' requests for 3.5 s. They could not take a replay, because the keyframe preceded their admission. Any outage or stall inside a keyframe had that effect.

**Fix.** The transfer time omits gaps of over 280 ms between two packets. An uplink that slow carries no base layer.

**Wrong guess.** The publisher and its reconnection were not at fault: no keyframe was requested.

**Cost.** After such a gap the next keyframe can come at the ordinary interval. `narrow-uplink.yaml` passes on seeds 5001 to 5008 before and after. Not measured on real processes.

**Test.** `TestUplinkInterruptionInsideKeyframeDoesNotDelayNewViewer`.
