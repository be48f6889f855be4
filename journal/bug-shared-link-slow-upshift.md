# shared-link-slow-upshift

**Found by** the model tester `t3-media`, as a regression of the fix of few-viewers-stay-frozen (473584a).

**How it showed.** After their shared link recovered, three viewers needed 4.0 to 6.3 s for their layers in six runs of real processes, against 1.3 to 3.6 s before.

**Cause,** by reading. At a queue of several viewers, only trials raise the limit: `isMediaQueue` disables `hasRecovered` and the probes.

**Fix.** Not attempted.

**Test.** The case `upshift-after-recovery` of `TestFewViewersRecoverOnLinkThatCarriesOnlyBaseLayers`, expected to fail. The tester also found that 473584a had reduced an expected failure of 24 seeds to one passing seed; `five-viewers-fit-in-time` restores it.
