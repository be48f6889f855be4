# upgrade-voids-ban

**Found by** the model tester `operator`.

**How it showed.** A gateway of the first release acknowledged a ban in a meeting's second lesson. After its upgrade the student joined.

**Cause.** That release writes records without a lesson number, so they looked like the first lesson's. If it rewrote the head, the count restarted below the numbers in other records.

**Fix.** A record without a number that is newer than the head belongs to the running lesson, and the head keeps that revision. A head without a number takes the highest of its records; all records without one then count, as they did for that release.

**Cost.** Not measured.

**Test.** `TestBanWithoutLessonNumberHoldsUntilRunningLessonEnds`.
