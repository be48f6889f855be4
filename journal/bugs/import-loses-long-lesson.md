# import-loses-long-lesson

**Found by** the model tester `core-7`.

**How it showed.** After the deletion of all schedules, the unchanged import of a lesson that had begun over 2 hours before, and had not ended, got 400 for its whole batch.

**Cause.** A tombstone expired 2 hours after its start, whatever its end, and a new lesson cannot start that long ago.

**Fix.** A restorable tombstone lasts as long as its schedule would have, and for at least the minute in which joins wait for the import.

**Cost.** The tombstones of long lessons take memory for longer.

**Test.** `TestImportRestoresLessonThatBeganOverTwoHoursAgo`.
