# erasure-misses-recording

**Found by** the model reviewer `design`.

**How it showed.** A lesson was recorded during an outage of the database, and its recorder was down afterwards. `history erase --delete-recordings` reported no recording. One with the participant's media was published later.

**Cause.** Only the recorder's registration told the database about a recording and its participants.

**Fix.** The roster's events and the segments' headers now do too. The command lists the unfinished recordings of the participant's lessons. With `--delete-recordings` it also stores an erasure, and the finisher deletes each recording that had started by then and turns out to have the participant's media.

**Rejected designs.** None was built. Failing while a recording is unfinished does not cover a crashed recorder that returns after its recording has been finished without it.

**Cost.** The participant ID stays in `recording_erasures` for the recordings' retention. A recording that runs during the erasure is deleted even if the participant first speaks afterwards.

**Test.** `TestErasureDeletesRecordingsWhoseParticipantsAreKnownLater`.
