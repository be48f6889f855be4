# fallback-strands-class

**Found by** the model tester `t-last`, as a regression of the fix of minority-move-strands-teacher.

**How it showed.** A school reached only the other forwarder of its zone. Its teacher joined first and got a fallback in another zone. The class never moved, and none of five students had video after 75 s.

**Cause.** The members alternated between the two forwarders. The first forgot a member's start time at each departure, so nobody was unconnected for 10 s, and a fallback reports nothing.

**Fix.** While a meeting has a fallback, a forwarder keeps an unconnected member's start time for 20 s after its last transport. An absent member counts towards the majority only if it has returned before, because it may have connected to the fallback. Delaying the fallback was rejected: it would not cover a teacher who is over 10 s early.

**Cost.** By reading, a member who has failed on both forwarders and then leaves or connects to the fallback counts for another 20 s.

**Test.** `TestUnconnectedMajorityIsReportedWhileItAlternatesWithAFallback`. With the tester's script, all students had video after 17.0 s (teacher 3 s early, two runs) and 13.2 s (17 s early, one run).
