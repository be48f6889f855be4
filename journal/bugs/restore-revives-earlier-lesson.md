# restore-revives-earlier-lesson

**Found by** the model tester `clients-6`.

**How it showed.** After the restore of a backup from an earlier lesson, the running class rejoined into that lesson, with its chat and lock.

**Cause.** A rejoin was refused only if its lesson was older than the last `end`.

**Fix.** A rejoin from before a restore that names a later lesson than the roster knows shows that the revived one had ended. The owner ends it, unless a member has connected to it since, because a client can forge that join. The first rejoin starts a new lesson, which takes the others that name the same lost one.

**Rejected.** Continuing under the lost ID would let a client choose a lesson's ID, and so its attendance.

**Cost.** A person's new join that came first [ended the class](latecomer-ends-restored-class.md), or [entered the revived lesson](restore-admits-into-ended-lesson.md).

**Test.** `TestLessonThatRestoreHasLostContinuesApartFromRevivedOne`.
