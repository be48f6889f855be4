# next-lesson-ejects-expired-link

**Found by** the model tester `clients-7`, by reading.

**How it showed.** A session outlives its token, which a launch issues for 2 hours. **Next lesson** then left the running lesson, and the page could enter neither.

**Cause.** The page left before anything had checked the token.

**Fix.** It asks `/check-token` first, and shows a refusal as a notice. If that request fails, it changes the lesson as before.

**Cost.** One round trip before a change, at most 3 s.

**Test.** `web/test/added_lesson.test.js`, with a simulated refusal. A token that really expired after 15 s showed the bug and the fix once each.
