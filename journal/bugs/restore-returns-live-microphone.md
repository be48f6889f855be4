# restore-returns-live-microphone

**Found by** the model tester `clients-10`.

**How it showed.** A teacher and a student entered a breakout room after a backup. After its restore, both resumed in the main room with their microphones on, and the class heard them.

**Cause.** The restored roster has neither the move nor a stop. The fix of [restore-publishes-room-screen](restore-publishes-room-screen.md) covers only a rejoin, and a resume names no room.

**Fix.** If the first roster of a new cluster generation changes its room, the browser SDK stops the microphone and the screen, and reports that as `unpublished`. It does so while it handles that roster, without waiting for the server's answer.

**Limits, by reading.** The SDK of b5090c41 and the Go client do not stop them. Nor does a page that is reloaded during the restore, because it has no earlier roster.

**Cost.** A member whose room a restore changes turns the microphone on again.

**Test.** `restore.test.js`, which failed without the fix. The tester's script passes.
