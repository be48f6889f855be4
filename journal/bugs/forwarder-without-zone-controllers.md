# forwarder-without-zone-controllers

**Found by** the model tester `record`.

**How it showed.** The meetings of a fenced forwarder went to its next incarnation, which could get no lease either.

**Cause.** A node took meetings from its registration on.

**Fix.** It takes them once it reports its first lease, by a call or a load report.

**Cost.** One more call per registration.

**Test.** `TestNodeGetsNoMeetingBeforeItsFirstLease`.
