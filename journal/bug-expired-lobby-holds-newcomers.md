# expired-lobby-holds-newcomers

**Found by** `TestLessonsMatchModelUnderFaults`, seed 1216 of its first version.

**How it showed.** After the timeout of a lesson with a lobby, newcomers waited against their token and schedule for as long as anybody waited.

**Cause.** To hold its lobby, the timeout marked the meeting as ended.

**Fix.** The head stores the version of that timeout, and only earlier waits continue.

**Cost.** One additive field in the head. Not measured.

**Test.** `TestLobbyOfExpiredLessonHoldsOnlyItsOwnJoins`.
