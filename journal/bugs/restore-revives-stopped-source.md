# restore-revives-stopped-source

**Found by** the model tester `t4-browser`.

**How it showed.** A member turned a source off after a backup. After the restore, the roster said that it was on. The others saw a tile without pictures, and a Go program that still published was forwarded again.

**Cause.** A restore loses the change, and neither client compared the resumed roster with what its member had stopped.

**Fix.** After a snapshot, the browser client turns off each source that is on without a track. The Go client cannot tell what a program publishes, so it repeats only a stop that was acknowledged and that a roster of at least its version lacks. A pending change of that source is answered first, and a refused repetition is not repeated. A teacher's mute after the backup is lost like any other write; only a browser, which has dropped the track, keeps that source off.

**Cost.** One more change for each such member. An observer of the Go engine sees the attempts of a request that it did not submit.

**Test.** `web/test/network/restore.test.js`, `TestKeepClassThroughStoreOutageAndRestore`, `TestResumeStopsOnlySourcesThatMemberTurnedOff`.

**Failed attempt.** The Go client first recorded a stop at its submission. A refused stop then turned the source off at the next snapshot, and a refused start erased the stop before it.
