# fallback-replaced-during-reconnection

**Found by** the model tester `t4-core`, as a regression of db7ecfa.

**How it showed.** A teacher reached only the zone of its fallback, and a student reached no forwarder. When the teacher left and joined again, the fallback moved to another zone, and the class lacked the teacher for 35 s instead of 5 s.

**Cause.** The fallback withheld the student's overdue report only while a transport was connected. One load report without a connection released it.

**Fix.** A fallback reports no member for 20 s after its last connection, which covers a rejoin by way of the meeting's forwarder.

**Cost.** A member who has lost the path to its fallback waits that much longer for another: 50 s instead of 30 s beside a dead client, which exceeds the 40 s of the tester's script. A longer absence of its user can still move the fallback.

**Failed attempt.** Never reporting a member that was overdue while another was connected. The model tester `t4-lease` showed that a dead client, which counts as connected for 30 s, then stranded the other for good, and that a rejoin shortly after the student's join still moved the fallback.

**Test.** `TestFallbackReportsNoMemberWhileItsUserMayReconnect`.
