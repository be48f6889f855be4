# retry-gets-another-answer

**Found by** the model testers `record` and `suspects`.

**How it showed.** A `change` that got `forbidden` was applied on its retry. A chat retry was stored again after 256 KiB of later messages.

**Cause.** Only applied requests were stored, and a message was recognized only in the retained history.

**Fix.** A session stores its last refused request and its last refused message. When the history drops a message, the sender's session keeps its ID. An older ID gets `outcome_unknown` and is not applied.

**Rejected without a trial.** Storing each message's ID in the session would add a record and a roster delta to every message.

**Cost.** A final refusal now writes the member's record. Not measured.

**Test.** `TestRetryOfRefusedRequestGetsSameRefusal`, `TestRetryOfTrimmedChatMessageIsNotStoredAgain`.
