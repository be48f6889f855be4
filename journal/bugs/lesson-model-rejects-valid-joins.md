# lesson-model-rejects-valid-joins

**Found by** 4,000 seeds of `TestLessonsMatchModelUnderFaults`, from `-model.first-seed 730000`.

In each of these seeds, the product followed docs/lessons.md and the model did not.

| Seed | What the product did | Correction of the model |
|---|---|---|
| 730277 | A teacher returned to an empty lesson after a `remove`, and a waiting student then started the next one | It reviews the waiting joins after each join, not only before |
| 731560 | A waiting join started the next lesson just before its token expired | It accepts that if the stored lesson's ID precedes the expiry |
| 732238 | A schedule's edit released two waiting joins. The evicted student entered the running lesson first | It accepts that order too |
| 733931 | After an `end` and a period without a lesson, a student waited 20 minutes before an open one | The wait after `end` lasts until an open lesson is imminent, not until any period starts |
