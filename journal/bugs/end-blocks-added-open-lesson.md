# end-blocks-added-open-lesson

**Found by** the model tester `tester-lessons`.

**How it showed.** Students waited although an added `open_without_teacher` lesson had started: all after an `end`, or those who already waited (`waiting-student-misses-open-lesson`).

**Cause.** The added start was taken for a move of a schedule that was only the nearest.

**Fix.** A start is no move while the other one stays stored, and an ended lesson keeps only a start to which it was bound.

**Cost.** Not measured.

**Test.** `TestOpenLessonAddedAfterEndAdmitsStudents`, `TestAddedOpenLessonAdmitsWaitingStudent`.
