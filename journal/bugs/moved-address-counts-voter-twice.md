# moved-address-counts-voter-twice

**Found by** the model tester `core-8`, as a lead from reading the fix of [crash-before-dns-apply](crash-before-dns-apply.md).

**How it showed.** In a test, a member started on three answers from only two of three voters. With an outdated disk, it could have lost writes that only the silent voter still had. That takes a changed DNS record for a voter's `address` but not for its `store_peer_address`, with both hosts running. It was not shown on separate processes.

**Cause.** A start asks at the present and the recorded addresses, and counted each answer whose peer address belongs to a voter.

**Fix.** It counts one answer per voter, that with the highest log, and none for itself from another host.

**Cost.** None.

**Test.** `TestStartCountsOneAnswerPerVoter`.
