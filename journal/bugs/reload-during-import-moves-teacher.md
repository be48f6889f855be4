# reload-during-import-moves-teacher

**Found by** the model tester `clients-7`, by reading.

**How it showed.** A teacher who was alone in a selected lesson reloaded between a timetable's deletion and its import. The import then moved the page to the previous lesson.

**Cause.** Only the page's memory knew that the other lesson had been open before, so it counted as newly added.

**Fix.** The state that a reload keeps has that flag.

**Cost.** None.

**Test.** `web/test/added_lesson.test.js`.
