# static-screen-tail-loss

**Found by** the model tester `media`.

**How it showed.** After the loss of a screen change's last packet, viewers kept the previous slide, and 27 PLIs had no effect.

**Cause.** Only a later packet revealed a loss, and PLIs were ignored from 2 s after a screen's last picture on.

**Fix.** A screen's log requests the next packet after a pause of 200 ms inside a picture, also from a relay. A PLI for an unchanged screen repeats the slot's last packet. After 10 s without a picture it requests a keyframe, which covers the loss of a whole picture.

**Cost.** A screen that sends nothing can be asked for a keyframe every 10 s.

**Test.** `TestRepairLastPacketOfUnchangedScreen`.
