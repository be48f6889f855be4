# retried-join-waits-in-previous-class

**Found by** the model tester `core-8`.

**How it showed.** An owner was cut off from the store while the portal added the open lesson. A student's plain link got `unavailable` there. Its retry on the same connection then waited in the previous class's lobby.

**Cause.** Only a connection's first join was checked for [a routing by older lessons](stale-owner-admits-banned-student.md), also if the read for that check had failed.

**Fix.** The connection keeps the epoch of its routing until a read has confirmed it.

**Test.** `TestJoinIsRedirectedAfterFailedReadOfAddedLesson`.
