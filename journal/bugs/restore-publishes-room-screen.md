# restore-publishes-room-screen

**Found by** the model tester `clients-6`.

**How it showed.** After a restore, a student rejoined in the main room with the screen and microphone that were on in a breakout room.

**Cause.** The roster had no record of the room, and so no stop. By reading, the end of an empty scheduled lesson did the same.

**Fix.** A rejoin names its last room. In another one, both sources stay off.

**Cost.** None.

**Test.** `TestRejoinTakesNoSourceOutOfForgottenRoom`, `rejoin.test.js`.
