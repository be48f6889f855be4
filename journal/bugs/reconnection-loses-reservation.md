# reconnection-loses-reservation

**Found by** a model tester of the forwarder's fixes, on real processes. It is a regression of [rehoming-refused](rehoming-refused.md).

**How it showed.** After a kill beyond the failover reserve, one of the survivor's own members replaced its transport. When cameras came on, it was the first to lose all media.

**Cause.** A reservation ended with its transport. Preemptible members keep the committed cost above the capacity, so the new transport could get none, and became the newest preemptible one. So did the first transport of a member that had joined without media.

**Fix.** While a forwarder is overcommitted, a released reservation stays in its budget for 15 s, as idle. Preemptible members can use it meanwhile. The member's next transport takes it back without an admission test, and preempts them if necessary. A successor that is already admitted takes it at once.

**Cost.** After a member has left, the others stay preemptible for up to 15 s longer, and the forwarder reports that reservation as load. A forwarder that is full without preemptible members retains nothing, as before.

**Test.** `TestReplacedTransportKeepsItsReservation`, `TestReplacedTransportPreemptsTheMemberThatTookItsCapacity`, `TestFirstTransportTakesOverTheReservationWithoutMedia`. `TestPreemptibleTransportGetsAReservationOnceItFits` now lets the 15 s pass.
