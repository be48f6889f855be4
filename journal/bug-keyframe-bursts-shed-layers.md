# keyframe-bursts-shed-layers

**Found by** a model developer, while fixing keyframe-fan-out.

**How it showed.** Near the egress limit, large keyframes for many viewers cost them enhancement layers repeatedly.

**Cause.** The governor takes the keyframe's lateness for overload, and its downshifts request further keyframes.

**Fix.** Open, not attempted: a later reaction would put base layers at risk.

**Test.** `TestLoadedForwarderKeepsBaseLayers`, expected to fail.
