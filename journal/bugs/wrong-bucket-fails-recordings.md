# wrong-bucket-fails-recordings

**Found by** the model tester `operator-7`, by reading.

**How it showed.** A gateway whose cluster file named another bucket found no segments, and marked recordings as `failed` for good.

**Cause.** Nothing made a failed recording due again.

**Fix.** The search of the storage, which each new finisher starts, does so if the recording has a description. `recording_ready` then follows `recording_failed`.

**Rejected design.** Refusing to finish a recording whose completed upload is missing would keep one pending whose media is really lost. It was not built.

**Cost.** Each search finishes the recordings without media again, without another event.

**Test.** `TestRecordingThatFailedInAnotherStorageIsFinishedAgain`.
