# edit-overtakes-new-assignment

**Found by** the model tester `core-8`.

**How it showed.** Without a fault, a `PATCH` with `locked` raced with a lesson's first join. In 14 of 2,300 lessons, students who connected after its answer entered.

**Cause.** The leader [answers an edit after the assignments' commits](stale-owner-refuses-imported-lesson.md), but omitted an assignment whose first write was in flight. Its owner then read that version, with the earlier policy.

**Fix.** The answer also waits for such an assignment.

**Cost.** That edit waits for up to two more commits.

**Test.** `TestEditIsAnsweredAfterAssignmentWhoseCreationWasInFlight`.
