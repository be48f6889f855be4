# delayed-admit-all-admits-later-arrival

**Found by** the model tester `t3-lessons`, as a remainder of admit-all-retry-admits-later-arrivals.

**How it showed.** A teacher called `admit_all` during an outage of the link. When it ended, a student who had arrived after the call was admitted.

**Cause.** The owner recognized a delayed request by an ID below that of the resume. Both clients can number it after the resume.

**Fix.** A request counts as delayed if its `lobby_version` precedes that of the resume, or a wait that has been announced for a heartbeat timeout. The second rule covers a late delivery on the old connection. Applying the version always was rejected: a program that admits all directly after a student's join would leave that student waiting.

**Test.** `TestDelayedFirstAttemptOfAdmitAllOmitsLaterArrivals`. The last step of `TestRetryOfAdmitAllOmitsArrivalsAfterItsLobbyVersion` required this bug, and now sends the version that a prompt request has.

**Open.** The model tester `t3-last` showed it with an outage of 1.2 s, in 4 of 5 runs. Applying the version always would close that, at the price above, and would reverse that last step. `TestAdmitAllOmitsArrivalDuringShortOutage` is expected to fail.
