# drain-uses-base-reserve

**Found by** the model tester `overflow`.

**How it showed.** After a drain of one of four forwarders and one crash, 26 of 270 members had no forwarder.

**Cause.** The drain compared loads in the unit of the old base reserve, which the drain itself raises. Re-homing never used a drained forwarder.

**Fix.** The drain of a forwarder that keeps running converts its limit to the new reserve. Such a forwarder takes members that no active one takes, and its drain continues 15 s later.

**Cost.** A drain of a nearly full fleet fails earlier. Not measured.

**Test.** `TestOperatorDrainKeepsBaseReserve`, `TestDrainedForwarderTakesMembersThatFitNowhereElse`.
