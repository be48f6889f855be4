# deposed-owner-answers-meeting-info

**Found by** a model's review of the journal.

**How it showed.** By reading, a deposed owner answered `getMeetingInfo` with a stale roster.

**Cause.** That call skipped the store's check of the owner epoch, for speed.

**Fix.** It takes the path of every other read.

**Cost.** One read-only transaction per call, shared by a lesson's concurrent calls.

**Test.** `TestDeposedOwnerDescribesNoRoster`.
