# revived-lock-refuses-next-class

**Found by** a model tester, as a lead from reading.

**How it showed.** A restore revived a locked lesson that had ended after the backup. Students of the next class who came before their teacher got the final `locked`, or `banned` for a ban of the earlier lesson.

**Cause.** Only a join that the revived lesson would have admitted [waited for its return or end](restore-admits-into-ended-lesson.md).

**Fix.** A join that its lock or a ban excludes gets the retryable `unavailable` too, until a member returns or the lesson ends.

**Rejected.** Letting such a join end the lesson, like any other: a banned student would lift the ban of a class that returns late.

**Cost.** If nobody else comes, such a student waits for the 10 minutes for which an empty lesson keeps its decisions.

**Test.** `TestRevivedLessonGivesNextClassNoFinalRefusal`.
