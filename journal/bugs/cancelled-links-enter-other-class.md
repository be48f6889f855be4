# cancelled-links-enter-other-class

**Found by** the model tester `access`.

**How it showed.** A portal deleted a lesson and gave its start to another class. The first class's links entered that one.

**Cause.** The ID is the start, and only a moved lesson left a tombstone.

**Fix.** Every deleted lesson leaves a tombstone while its ID could be assigned again. The ID returns only if the lesson was deleted with all others of its meeting, and an import has the same start, title, end and size. The title suffices while the class is present. A moved lesson now keeps its ID through such an import too.

**Rejected.** Reuse within a minute: a portal gives a cancelled lesson's room away at once, and a large import takes longer. Reuse for any equal schedule: untitled classes of one size are equal.

**Cost.** Deleting one lesson and storing it again invalidates its links. Tombstones take memory until 2 hours after their starts, and have a limit of twice the schedules' quota. A full import cannot tell two classes with equal start, title, end and size apart, just as a `PUT` cannot.

**Test.** `TestIDOfDeletedLessonReturnsOnlyWithUnchangedImport`, `TestTombstonesOfOneCallerAreBounded`.
