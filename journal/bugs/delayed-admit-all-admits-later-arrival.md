# delayed-admit-all-admits-later-arrival

**Found by** the model tester `t3-lessons`, as a remainder of admit-all-retry-admits-later-arrivals.

**How it showed.** A teacher called `admit_all` during an outage of the link. When it ended, a student who had arrived after the call was admitted.

**Cause.** The owner recognized a delayed request by an ID below that of the resume. Both clients can number it after the resume.

**Fix.** A nonzero `lobby_version` always applies.

**Cost.** A prompt `admit_all` omits arrivals that the teacher has not been shown yet. Lists are 200 ms apart.

**Failed attempt.** Applying the version only after a resume or a heartbeat timeout. The model tester `t3-last` showed the bug with an outage of 1.2 s, in 4 of 5 runs.

**Test.** `TestDelayedFirstAttemptOfAdmitAllOmitsLaterArrivals`, `TestAdmitAllOmitsArrivalDuringShortOutage`, `TestAdmitAllIncludesListedStudentAfterReconnection`. The last step of `TestRetryOfAdmitAllOmitsArrivalsAfterItsLobbyVersion` required this bug, and is reversed.
