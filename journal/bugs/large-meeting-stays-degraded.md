# large-meeting-stays-degraded

**Found by** a model tester that varied [tiles-withheld-beside-idle-forwarder](tiles-withheld-beside-idle-forwarder.md).

**How it showed.** A meeting of 60 needed both of two forwarders. After one crash and restart, 56 of its 300 tiles had no video for the 40 s of the test, while the restarted forwarder stayed empty. b5090c41 does the same with a class of 32 on smaller forwarders.

**Cause.** A planned move takes all members of one forwarder, and starts only if their whole load fits on the others. A load above one forwarder's capacity never does. With three forwarders, a large meeting fitted on the other two.

**Fix.** A forwarder reports that it withholds tiles. A meeting that exceeds it then starts to move once a quarter of its capacity is free elsewhere. When the targets refuse members, the move is canceled as before, and the others stay. The tiles returned 10 to 11 s after the restart, in five of five crashes.

Shedding alone starts no such move. A target accepts every member whose base layers fit, so the whole meeting would move back and forth.

**Cost.** The division is uneven: the target fills up to its limit of base costs, and so has no room for enhancement layers.

**Test.** `TestMeetingAboveOneForwarderUsesAReturnedOneWhileTilesAreWithheld`.
