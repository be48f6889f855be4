# import-loses-prepared-decisions

**Found by** the model tester `access`, by reading.

**How it showed.** If a portal deleted and imported its timetable, an empty lesson that a teacher had prepared ended between both requests, or got the policy again that the teacher had lifted.

**Cause.** A removed schedule had no start and the default policy, and the roster applied both.

**Fix.** The roster applies no policy of a removed schedule, and keeps its decisions for the minute for which its lobby waits.

**Cost.** None.

**Test.** `TestDecisionsOfPreparedLessonSurviveDeletionAndImport`.
