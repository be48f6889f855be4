# fallback-replaced-during-reconnection

**Found by** the model tester `t4-core`, as a regression of db7ecfa.

**How it showed.** A teacher reached only the zone of its fallback, and a student reached no forwarder. When the teacher left and joined again, the fallback moved to another zone, and the class lacked the teacher for 35 s instead of 5 s.

**Cause.** The fallback withheld the student's overdue report only while a transport was connected. One load report without a connection released it.

**Fix.** A fallback never reports a member that was overdue while another was connected there. Replacing it would at best exchange the victim.

**Cost.** Such a member gets another fallback only by joining again after the other has left. That is part of bug-replaced-fallback-strands-member.md.

**Test.** `TestFallbackOmitsMemberThatFailedWhileAnotherWasConnected`.
