# old-device-replaces-phone

**Found by** the model tester `sdk`.

**How it showed.** A laptop that had been offline evicted the participant's phone, and sent sources that a teacher had stopped.

**Cause.** A later join overwrote the laptop's entry in the lobby, so its repetition looked new. An expired laptop was redirected into the next lesson as a newcomer. By reading, a join that had never reached a gateway did the same.

**Fix.** A join carries `age_ms`, the time since the person asked for it. The roster stores the time of each participant's latest request or removal, and of the last `end`, and refuses an older request. The age is constant per connection, so a gateway still parses a repeated join once. The second case is [rejoin-enters-next-lesson](rejoin-enters-next-lesson.md).

**Rejected.** A list of earlier lobby entries knows nothing of a join that never arrived. A client's absolute time is unreliable.

**Cost.** Two requests of one participant are ordered only as well as the owners' clocks agree. A client without `age_ms` gets only the checks by version.

**Test.** `TestWaitingLaptopDoesNotReplacePhoneThatWaitedAfterIt`, `TestJoinThatNeverArrivedUndoesNoLaterAction`, `rejoin.test.js`.
