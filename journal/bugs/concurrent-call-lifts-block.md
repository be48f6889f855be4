# concurrent-call-lifts-block

**Found by** the model tester `verify-platforms`.

**How it showed.** A teacher whose messages took 500 ms pressed **Call on**, and a colleague blocked that student's microphone meanwhile. The student then had the permission to speak, in both runs in Chromium.

**Cause.** Only the page checked for a block.

**Fix.** That of [call-on-lifts-block](call-on-lifts-block.md): the roster refuses the call, and the page reports it as not done.

**Test.** `class_controls.test.js`.
