# late-pause-is-stored

**Open. Found by** the model developer who fixed [partition-records-pause](partition-records-pause.md).

**How it shows.** If a network fault delays a pause or a stop by under 1 s on its way to both the recorder and its forwarder, the media of that time is stored and played.

**Cause.** A session that ends within `maxUnconfirmedEnd` of its last confirmation keeps all its media, because the recorder does not know when the roster changed.

**Rejected design.** Discarding all unconfirmed media would cut up to 250 ms and a round trip of speech from every ordinary pause. It was not built.

**Next idea.** The owner could send the time from the last answered `session_check` to the commit with the session's end, and the recorder cut there.

**Test.** `TestMediaAfterABrieflyDelayedPauseIsNotStored`, an expected failure.
