# lobby-decisions-not-stored

**Found by** the model testers `lessons`, `clients` and `record`.

**How it showed.** After an acknowledged `remove` or `end`, a waiting student stayed in the lobby and entered later. The triggers were a commit of over 2 s, an outage of the student's link, and the absence policy `end`.

**Cause.** The refusal was one message on the current connection, sent when the request was answered. Nothing of it was stored.

**Fix.** A wait is committed before `waiting` is sent, with its session ID and version. A later removal, end or other session refuses that join, under any owner. `admit_all` omits refused joins. Its retry omits later arrivals, unless the owner has changed and the first attempt was not applied.

**Rejected without a trial.** A version in `waiting` that the client echoes needs no commit, but protects no released client. An entry among the ended sessions would have shown the lobby's IDs to students in `delta.removed`.

**Cost.** Each new wait needs one commit, which simultaneous ones share. While the store is down, a newcomer gets a retryable error instead of `waiting`. Not measured.

**Test.** `TestLobbyRefusalAppliesAfterRequestTimeout`, `TestLobbyRefusalReachesDisconnectedJoinUnderNewOwner`, `TestAbsencePolicyEndRefusesLobby`, `TestDisconnectedWaitingJoinDoesNotReplaceLaterSession`, `TestAdmitAllOmitsJoinThatEarlierRequestRemoves`, `TestRetryOfAdmitAllOmitsLaterArrivals`.
