# outage-blames-teacher

**Found by** the model tester `clients-7`, in Chromium.

**How it showed.** A school's line failed for 45 s during an unscheduled lesson. Every page, also the teacher's, then said "The teacher ended the meeting."

**Cause.** The page had that text for every `meeting_ended`, which also follows a timeout, a deletion, the HTTP API's `end` and the absence policy.

**Fix.** It says "The meeting has ended.", and offers to join again as before.

**Rejected.** Letting the rejoins start a lesson: the server cannot tell this class from [an unattended laptop](rejoin-enters-next-lesson.md) that waits for the next one with its camera on.

**Cost.** None.

**Test.** `accessibility.test.js` and `languages.test.js` compare the text.
