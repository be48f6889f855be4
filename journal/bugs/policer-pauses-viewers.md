# policer-pauses-viewers

**Fixed.** Found by a model that ran `excessive-publisher.yaml` with a new seed.

**How it showed.** Up to 145 viewers of the excessive host froze for 0.4 to 0.5 s, once, which broke check 9.

**Cause.** At 4 s ahead of its rate limit, a source's upper layers stop at once. Their viewers paused until the next keyframe, and requests are 500 ms apart.

**Fix.** At 1 s ahead, a camera's viewers switch to a layer within the limit. The stop remains for a publisher that ignores keyframe requests. At half the scale, 3 of 4 simulated seeds from 9410029 failed before, and none after. The other classes' enhancement ratio stays 0.991. Real processes on 4 shared vCPUs had 31 violations with seed 9410029 before; it and 9410030 now pass.

**Limits.** A camera at over six times the limit can reach the stop before its keyframe. A screen has no early switch, because one of its keyframes can be 1 s ahead.

**Test.** `TestViewerOfExcessivePublisherSwitchesLayersBeforeThePolicerBlocksThem`.

**Later.** Simulated cameras at 17 and 18 times the nominal rate, which is about seven times the limit, paused no viewer in 24 runs at round trips of 30 and 200 ms.

**The Go client discarded the rate limit.** A source that is 250 ms ahead gets a REMB message, which the Go client did not read, so its encoder could not learn why it was paused. `EncoderTarget.UplinkKbps` is now at most that limit. `TestPassRateLimitToEncoder` shows it.

**Still open** for an encoder that ignores it, as the load generator's does. No forwarder can fix that: a screen with one layer has no decodable part within the limit, except the pictures that follow each keyframe. Forwarding all of it would give up the limit that protects the loop's other classes.
