# double-click-repeats-action

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A double click shuffled the rooms twice, added 10 minutes, or reported a failed vote. One of two simultaneous polls vanished with its text.

**Cause.** The click guard discarded a second click only on another control.

**Fix.** It also does on the same button, except for toggles and steps. A vote, and the actions that are not idempotent, are ignored while one is pending. The owner of a replaced poll is told, and gets its question back.

**Test.** `web/test/class_controls.test.js`.
