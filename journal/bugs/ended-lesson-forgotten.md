# ended-lesson-forgotten

**Found by** the model testers `lessons` and `clients`.

**How it showed.** A student was disconnected at `end`. The teacher joined and left once more. The student's page then entered a later lesson with its camera on.

**Cause.** The short visit left a lesson without state, so the meeting was deleted after 10 s, with the ID of the ended lesson.

**Fix.** A lesson and its meeting have separate timeouts. The lesson still ends after 10 s; a meeting with an end or a removal from the lobby stays for 10 minutes.

**Cost.** Such a meeting keeps its assignment for 10 minutes after its last member. Not measured.

**Test.** `TestEndedLessonRefusesRejoinAfterLaterEmptyLesson`.
