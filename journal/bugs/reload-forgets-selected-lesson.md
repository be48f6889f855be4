# reload-forgets-selected-lesson

**Found by** the model tester `sdk`.

**How it showed.** A teacher who reloaded before the next lesson had answered entered the running class, with the camera on.

**Cause.** The selected lesson was saved only for the first page after the click.

**Fix.** It is saved until a gateway has named the session's lesson.

**Test.** `web/test/lesson_state.test.js`.
