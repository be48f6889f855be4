# policed-source-freezes

**Open.** Found by the independent promise check: `excessive-publisher.yaml`, seed 9410029, with 141 violations of check 9 on real processes and 142 in the simulator.

**How it shows.** A host sends ten times the nominal rate. About 5 s after its first viewer, the viewers on its second layer freeze once, for 300 to 366 ms, and continue on the base layer. Other meetings lose nothing, and the scenario's criteria hold.

**Cause.** From one viewer's timeline and the code: the policer lets a layer exceed 3,000 kbps until it is 4 s ahead, and then withdraws it. A switch to the base layer needs a keyframe, which takes the publisher's minimum interval and a round trip.

**Next idea.** Request the keyframe when the lead passes 3 s, and switch at it. Not attempted: no browser exceeds the limit that REMB gives it.

**Test.** `TestKnownBugsOfOverloadAndFailover/source-exceeds-its-rate-limit`.
