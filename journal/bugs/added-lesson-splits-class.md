# added-lesson-splits-class

**Open.** It was already a known issue of b5090c41.

**How it shows.** A class begins while only a later lesson is stored, and the portal then adds the present one. Late students wait in that, until the teacher accepts the page's offer to change.

**Why no rule can decide this.** These two histories send the same requests at the same times:

1. A class begins in the later lesson by mistake. Its own schedule is added, and its late student joins.
2. The later lesson's teacher meets a student there early. Another class's lesson is added, and a student of that class joins.

Tokens name no class, so the server must answer both joins alike. Keeping the first class together puts the second one's student into another teacher's lesson, with its chat and without the added lesson's bans. Moving the members instead takes the early teacher's camera into the other class without a click, against rule 11. A link that names the added lesson can lead only there, by rule 2. The present answer is the only one that admits nobody wrongly, and the teacher, who knows the history, gets the choice. [The options](../lesson-model.md#a-nearer-schedule-that-is-added-after-a-teacher-has-entered) were compared by reading.

**Test.** `TestScheduleAddedAfterClassBeganInLaterLessonKeepsClassTogether` is an expected failure.
