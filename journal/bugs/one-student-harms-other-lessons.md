# one-student-harms-other-lessons

**Found by** the model tester `overload`, with real processes on one machine. Both cases need a custom client.

## Reserving the fleet

**How it showed.** One token asked for each of its class's 200 future lessons, with 32 slots. An idle fleet was 150% reserved, and refused 28 of 38 new meetings of another school.

**Cause.** Each join created an assignment, which reserved its declared class although the student could only wait. The fleet also learned the cost of a member from those joins.

**Fix.** A scheduled lesson that is neither open nor due reserves nothing before its first member, and its first join enters no estimate. Afterwards 0 of 38 were refused.

**Rejected.** A limit of such assignments per meeting: a student could then keep the teacher from opening a lesson early.

**Test.** `TestJoinsToLessonsThatAreNotOpenReserveNoCapacity`.

## Blocking a proxy stream

**How it showed.** One student's 40 connections sent reports of 255 KiB that took 25 ms each to parse. Other lessons' requests between the same two gateways took 3 s at the median, and 30 of 120 over 5 s.

**Cause.** The owner parsed on the stream's only goroutine. The byte limit applied per connection, and a participant could have any number.

**Fix.** Each proxied connection has its own queue of at most 4 MiB. A participant's connections to all lessons of a meeting share one connection's byte rate, which is charged before parsing. A ninth connection to a lesson closes the oldest that has not joined. Afterwards the median was 4 ms.

**Cost.** One goroutine start per proxied message.

**Test.** `TestBlockedUpstreamDelaysNoOtherConnection`, `TestConnectionsOfParticipantShareOneByteBudget`, `TestExcessConnectionOfParticipantReplacesOldestUnjoinedOne`.
