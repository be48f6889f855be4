# concurrent-call-lifts-block

**Open. Found by** the model tester `verify-platforms`. It is what remains of [call-on-lifts-block](call-on-lifts-block.md).

**How it shows.** A teacher whose messages take 500 ms presses **Call on**, and a colleague blocks that student's microphone meanwhile. The student then has the permission to speak, in both runs in Chromium. If the call arrives first, the block stays.

**Cause.** Only the page checks for a block. In the roster, `allow_to_speak` replaces any permission.

**Next idea.** The page's request could name the permission that it saw, and the roster could refuse another. Refusing every `allow_to_speak` for a blocked member would break clients that unblock with it.

**Test.** `class_controls.test.js`, as an expected failure.
