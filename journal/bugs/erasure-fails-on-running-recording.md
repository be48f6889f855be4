# erasure-fails-on-running-recording

**Found by** the model tester `operator-7`.

**How it showed.** `history erase --delete-recordings` failed if the participant had already spoken in a running recording. That one and the later ones of the list stayed published.

**Cause.** The command deleted each recording that was known to have the participant's media, and the deletion of a running one is refused.

**Fix.** It deletes the finished ones, and leaves the others to the erasure that applies when they are finished.

**Cost.** None.

**Test.** `TestErasureDeletesARunningRecordingWhenItIsFinished`.
