# reload-refuses-later-unmute

**Found by** the model tester `t-browser`.

**How it showed.** A microphone was on before a reload and not restored after it. After a later `mute_all` and `allow_to_speak`, the student's first click was refused.

**Cause.** A regression: the roster version from before the reload dated the first publication, however late.

**Fix.** The meeting page tells the client whether a click caused the publication. For an application that does not, the old version applies for 10 s, and while nobody has used the new page.

**Rejected.** A click alone as the evidence: one on the chat, while the camera is being restored, would undo the teacher's stop.

**Test.** `publications.test.js`.
