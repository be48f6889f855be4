# pruning-deletes-mute

**Found by** the model tester `suspects`.

**How it showed.** After 5,000 others had left, a muted student returned unmuted, and a lock refused an earlier member.

**Cause.** Pruning spared only members and bans.

**Fix.** A mute is never pruned; mutes of absent participants are refused beyond 5,000, like bans. The limit of 5,000 records stops at the running lesson's first admission or wait. Records must stay bounded, so beyond 20,000 the oldest is forgotten, and that participant counts as a newcomer.

**Rejected without a trial.** Refusing joins beyond 20,000 participants would keep every admission, but close a long-running meeting to all newcomers.

**Cost.** A roster can have 20,000 such records instead of 5,000. Not measured.

**Test.** `TestPruningKeepsMutesAndAdmissions`.
