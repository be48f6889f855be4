# retry-behind-ban-is-refused

**Found by** the model tester `core-8`, once under random faults.

**How it showed.** A chat message was acknowledged, and its repetition got `banned`.

**Cause.** One commit had the sender's ban and then the repetition. An ended session answered only the repetition of a change, a moderation or a leave.

**Fix.** That commit also gives a repeated message, vote or caption its original answer. The connection closes with it, so no later one has to.

**Test.** `TestRetryBehindBanInOneCommitGetsOriginalAnswer`.
