# restore-notice-omits-microphone

**Found by** the model tester `control`, in the fix of [restore-returns-live-microphone](restore-returns-live-microphone.md).

**How it showed.** When a restore changed the room, the page turned the microphone off, but its notice said only "You are back in the main room." (Chromium and Firefox).

**Cause.** The notice of the move replaced that of the stop. It read the microphone's state from the roster, which has the SDK's stop a round trip later.

**Fix.** That notice also counts the SDK's `unpublished` event.

**Cost.** None.

**Test.** `restore.test.js`, which failed without the fix.
