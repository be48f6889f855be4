# reload-undoes-leave

**Found by** the model tester `tester-clients`.

**How it showed.** A reload during an unanswered leave joined again with camera and microphone.

**Cause.** The page saved "past the device check" although it was leaving.

**Fix.** It saves that only for a session that neither leaves nor has ended.

**Cost.** None.

**Test.** `web/test/rejoin.test.js`.
