# chat-state-enters-next-lesson

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A teacher's greeting in the next lesson went to the student whom the teacher had last written to, and an unsent private message was shown to the next class.

**Cause.** The saved state had no lesson, and only the chat's draft was compared with one. By reading, pins, the reports of failed actions (which quote names and captions) and, in Firefox, a poll's answers crossed too.

**Fix.** Everything of a lesson is saved in one object with its ID. The join of another lesson clears each view, and the meeting's end saves nothing. Devices, the open panel, the choice to hide captions and assigned groups are preferences, and stay.

**Rejected.** Restoring the state only after the join: the chat's replay arrives with the join, and needs the outbox and the read position.

**Cost.** The one reload that follows the upgrade loses the page's draft and pins.

**Test.** `web/test/lesson_state.test.js`.
