# room-choice-off-screen

**Found by** a model tester of the pages, in Chromium.

**How it showed.** In a class of 30, the first Join was at y=1398 and moved. "Main room (32)" listed 19 names.

**Cause.** Each name had a row, and each room an equal part of 300 rows.

**Fix.** A student who chooses has one line of names per room. Up to 300 members are all listed, and beyond that the omitted ones are counted.

**Test.** `web/test/class_controls.test.js`.
