# queued-keyframe-freezes-class

**Found by** a model in a sweep of `narrow-uplink.yaml` in the simulator.

**How it showed.** In about 1 of 50 seeds, a whole class froze for 200 to 233 ms on unimpaired links.

**Cause.** In both traced seeds, a Go publisher with 1.5 Mbit/s added its third layer, and sent another keyframe 0.3 to 0.4 s later. `EncoderTarget.MaxKeyframeBytes` gave that one the whole 450 ms, although it waited in the pacer behind the backlog of the first. It arrived after 515 ms, and the encoder skipped pictures. A viewer's wait for a keyframe's layer was suspected, but both seeds freeze without it.

**Fix.** The limit subtracts the pacer's queue, down to a third. Neither seed then has a violation of check 9. In 200 unused seeds of a smaller variant (4 classes of 12 for 20 s, uplinks of 1,400 to 1,900 kbps), check 9 had 3 violations, each in its own seed, against 17.

**Cost.** Such a keyframe loses a layer or quality. The enhancement ratio of that sweep stayed at 0.936. A browser does not use the limit, and was not measured.

**Test.** `TestMaxKeyframeBytesLeavesTimeForQueuedPictures`.
