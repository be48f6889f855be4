# repairs-on-clean-links

**Found by** a model tester with scenarios for the simulator.

**How it showed.** After one keyframe request, 33% of the bytes on lossless links were copies. Loss on a distant uplink made it 1.4%.

**Cause.** Any retransmission of an old packet enabled copies, with no evidence of loss. Audio that the publisher repaired after 540 ms was still forwarded.

**Fix.** Copies also need loss in transport-wide feedback. An audio repair that is over 300 ms late is not forwarded. The shares are 0.1% and 0.0% in 8 unused seeds.

**Cost.** None measured in 12 seeds of `distant-links.yaml --scale 0.5`.

**Test.** `TestRepairsFollowPacketLoss/keyframe-requests-on-clean-links`, `TestLateRepairWithoutLossStartsNoProtection` and `TestAudioRepairAfterPlayoutTimeIsNotForwarded`.
