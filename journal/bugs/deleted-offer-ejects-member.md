# deleted-offer-ejects-member

**Found by** the model tester `verify-lessons-2`, as a lead.

**How it showed.** Somebody pressed **Go to the next lesson** just as that lesson was deleted. The page left the running lesson, and then either ended or entered whichever lesson was open.

**Cause.** The button read the timetable at the click, and not the one that it showed. Nothing checked the lesson again after the token's check or the last teacher's confirmation.

**Fix.** The button names the shown lesson. The page leaves only if its timetable still has that one, and otherwise shows a notice.

**Limit.** After a deletion between that departure and the new join, the link leads to the open lesson, by rule 3.

**Test.** `web/test/added_lesson.test.js`.
