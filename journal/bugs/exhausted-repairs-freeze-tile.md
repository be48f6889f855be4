# exhausted-repairs-freeze-tile

**Found by** a model developer, in traces of collapses beside a download.

**How it showed.** A tile stayed frozen until the viewer's own timeout of 3 s.

**Cause.** After a base-layer packet's eighth retransmission, sent or refused by the budget, the forwarder ignored every further NACK, as if that copy were still on its way.

**Fix.** A NACK that arrives a round trip after the last attempt requests a keyframe.

**Cost.** That keyframe comes earlier.

**Test.** `TestRequestKeyframeIfViewerStillLacksPacketAfterLastRetransmission`.
