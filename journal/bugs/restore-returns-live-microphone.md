# restore-returns-live-microphone

**Found by** the model tester `clients-10`.

**How it showed.** A teacher and a student entered a breakout room after a backup. After its restore, both resumed in the main room with their microphones on, and the class heard them.

**Cause.** The restored roster has neither the move nor a stop. The fix of [restore-publishes-room-screen](restore-publishes-room-screen.md) covers only a rejoin, and a resume names no room.

**Fix.** If the first roster of a new cluster generation changes its room, the browser SDK stops the microphone and the screen, and reports that as `unpublished`. It does so while it handles that roster, without waiting for the server's answer.

**The first fix was incomplete.** The model tester `manual` showed that a page which is reloaded during the restore turned its microphone on again in the main room. `suspend()` now saves the room, and the next page refuses to restore the microphone in another room of a new generation. The Go client treats such a move as a lost stop of both sources, so its sources last until the server has applied that request.

**A second reload forgot that refusal.** The model tester `verify-late` reloaded again before the microphone had started, as at a permission prompt. The main room then heard the member, in 2 of 2 runs, because the refusal was only in the page's memory. It now replaces the microphone's saved version, which every later page inherits until a new choice.

**Limit.** The SDK of b5090c41 names no room in a resume, so the server cannot do this for it. The changelog asks to replace copies of it.

**Cost.** A member whose room a restore changes turns the microphone on again.

**Tests.** Two cases of `restore.test.js`, the further reloads in `publications.test.js`, and `TestRestoreThatChangesRoomStopsMicrophoneAndScreen`. Each failed without its fix. The testers' scripts pass.
