# drain-repeats-media

**Found by** the model tester `media`.

**How it showed.** With 10% uplink loss, 14 of 20 drains gave a viewer old packets as new ones.

**Cause.** The successor's log started at its first packet, which could be a repair for its predecessor, and then requested all later ones.

**Fix.** An adopted log starts at a first transmission and takes no earlier repair. Video shows that by its SSRC. An audio repair is an exact copy, so the predecessor stops requesting audio at its hand-over, and the successor starts at the second of two consecutive packets that arrive at least half a frame apart. If the predecessor runs but never gets the hand-over, only that timing rule applies, and jitter between two consecutive repairs can defeat it. The script now shows 0 of 20.

**Failed attempts.** The timing rule alone failed in the property test, with 60 ms of reordering.

**Cost.** An adoption loses at least one audio packet. If the first packet of its keyframe is lost, viewers wait for another keyframe. Not measured.

**Test.** `TestSuccessorIgnoresRepairsForItsPredecessor`, `TestSuccessorDoesNotRepeatStartOfSplitKeyframe`, `TestRequestNoAudioRepairAfterHandOver`. Their publishers keep their history, and their viewers check numbers inside the payload.
