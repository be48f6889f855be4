# moderation-applied-twice

**Found by** the model tester `clients`.

**How it showed.** One `admit_all` had two audit records, and admitted a later arrival.

**Cause.** The browser repeated an unanswered request in the replacement session, under new IDs.

**Fix.** A moderation or chat message ends with its session, as applied, not applied or unknown. Only a `change` that is known not to be applied continues.

**Cost.** A teacher repeats an action that was clicked in an outage beyond the member timeout.

**Test.** `web/test/rejoin.test.js`.
