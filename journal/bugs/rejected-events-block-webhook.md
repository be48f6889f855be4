# A run of rejected events blocked the webhook

**Found by** the model tester `history`.

**How it showed.** After 4,200 consecutive rejected events, none was set aside and no later one delivered.

**Cause.** The probe that tells a rejection from an outage chose among the first 4,000 events.

**Fix.** Probes alternate between the newest event and a random one of the whole backlog. An accepted probe counts for 10 s. After an event is set aside, requests start small, so the next one takes two requests instead of ten. The tester's 4,200 events now take 33 s.

**Rejected.** The first version confirmed an accepted probe in a step of its own, and a change of the term before that step delivered it twice.

**Cost.** An accepted probe is delivered again if a later one replaces it.

**Test.** `TestRunOfRejectedEventsBeyondOneStepBlocksNoLaterEvent`.
