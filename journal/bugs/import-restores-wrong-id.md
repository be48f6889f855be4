# import-restores-wrong-id

**Found by** the model tester `core-7`.

**How it showed.** A portal imported a lesson with 28 students and then with 29, and edited it back to 28. Its next unchanged import returned the first ID, and the current links got `meeting_ended`.

**Cause.** Two tombstones matched, and `findRestorable` took the lower ID.

**Fix.** It takes the one that was deleted last.

**Cost.** None.

**Test.** `TestImportRestoresLastDeletedOfEqualLessons`.
