# restore-returns-live-microphone

**Found by** the model tester `clients-10`.

**How it showed.** A teacher and a student entered a breakout room after a backup. After its restore, both resumed in the main room with their microphones on, and the class heard them.

**Cause.** The restored roster has neither the move nor a stop. The fix of [restore-publishes-room-screen](restore-publishes-room-screen.md) covers only a rejoin, and a resume names no room.

**Fix.** If the first roster of a new cluster generation changes its room, the browser SDK stops the microphone and the screen, and reports that as `unpublished`. It does so while it handles that roster, without waiting for the server's answer.

**Still open.** A page that is reloaded during the restore has no earlier roster, and turns its microphone on again in the main room (Chromium, real processes). By reading, the SDK of b5090c41 and the Go client stop nothing either.

**Not tried.** `suspend()` could save the room, so that the next page restores no microphone in another room of a new generation. The Go client could repeat the browser's rule.

**Cost.** A member whose room a restore changes turns the microphone on again.

**Test.** `restore.test.js`, which failed without the fix. Its case of a reload is expected to fail. The tester's script passes.
