# upgrade-repeats-policy

**Found by** the model tester `tester-lessons`.

**How it showed.** After an upgrade, an edit of the schedule restored restrictions that the teacher had lifted.

**Cause.** A lesson of the previous release has no `ActionDigests`.

**Fix.** The first new owner stores them for an unchanged policy, without applying it.

**Cost.** One commit per such lesson.

**Test.** `TestEditAfterUpgradeRepeatsNoRestriction`.
