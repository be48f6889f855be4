# latecomer-ends-restored-class

**Found by** the model tester `clients-7`, in Chromium.

**How it showed.** One student pressed Join during the restore of a backup that lacked the lesson. All pages of the class then ended.

**Cause.** That join started a lesson, and the rejoins of a lost one continued only in a lesson that the first of them had started.

**Fix.** They also continue in one that is younger than the member timeout, unless it continues another lost lesson, or an `end` lies between.

**Rejected.** Any lesson that began after the restore: a laptop that wakes minutes later would enter the next class.

**Cost.** A class whose first rejoin comes over 15 s after the latecomer must still press Join.

**Test.** `TestLostLessonContinuesInThatOfLatecomer`.
