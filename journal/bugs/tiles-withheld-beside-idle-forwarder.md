# tiles-withheld-beside-idle-forwarder

**Found by** the model tester `forwarder`.

**How it showed.** One of two loaded forwarders crashed twice. After its second return, 44 of 180 tiles stayed without video for 9 min 34 s.

**Cause.** A failover counts as a move, so no class could be balanced for 10 minutes. The survivor asked for no relief either: withheld tiles never reach its loops, which therefore shed nothing.

**Fix.** A forwarder that withholds tiles reports that it sheds. Its meetings then make `hot` moves, which may be 15 s apart.

**Cost.** A class can move again 15 s after its failover.

**Test.** `TestForwarderAsksForReliefWhileItWithholdsTiles`.
