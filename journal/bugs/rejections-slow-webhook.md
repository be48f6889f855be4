# Frequent rejections slowed the webhook

**Found by** the model tester `operator-7`.

**How it showed.** A receiver that answered in 30 ms and rejected 5% of the events got 9 events per second in the tester's run, and 32 in a repetition. A day's average is 55.

**Cause.** After each event that was set aside, the bodies restarted with one event and grew by an eighth. Each halving needed two refusals.

**Fix.** After a rejection, a refused body is bisected at once, and the next one has the recent distance between rejections. That receiver got 62 events per second. A request carries one bit of information, so such a receiver stays far slower than one that rejects nothing.

**Cost.** In that state, one sporadic 500 starts a bisection, which then ends the state.

**Test.** `TestFrequentRejectionsNeedFewRequests`.
