# moderate-resolves-unenforced

**Found by** the model tester `clients`.

**How it showed.** `moderate` resolved while the student was still heard.

**Cause.** The session's end also ended the wait, as a success.

**Fix.** It then rejects with `outcome_unknown`. `end` resolves once it is stored, because it closes the connection that would confirm it.

**Cost.** None.

**Test.** `web/test/outcomes.test.js`.
