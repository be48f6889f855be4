# expired-lobby-holds-newcomers

**Found by** `TestLessonsMatchModelUnderFaults`, seed 1216 of its first version.

**How it showed.** After the timeout of a lesson in whose lobby somebody waited, newcomers also waited for a teacher. The manual said that they follow their token and schedule.

**Cause.** To hold its lobby, the timeout marks the meeting as ended.

**Undone attempt.** Only the stored waits continued. A waiting student could then enter without a teacher by starting another session, and a check of the released timeouts failed.

**Result.** The released behaviour stays, because it keeps people out. The manual now states it.

**Test.** `TestLobbyOfExpiredLessonHoldsNewcomersWhileSomebodyWaits`.
