# firewalled-students-exclude-forwarders

**Found by** the model tester `overflow`.

**How it showed.** Three classes excluded 6 of 8 healthy forwarders until their restart.

**Cause.** Media of any member confirmed a suspicion that other members had caused.

**Fix.** Forwarders report member indexes. Two of the same members must connect to a forwarder that the class has not failed on.

**Cost.** A firewall that opens just as the class moves still looks like a wrong address. During an upgrade, earlier forwarders confirm nothing.

**Test.** `TestMediaOfOtherMembersConfirmsNoSuspicion`.
