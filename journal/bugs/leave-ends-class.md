# leave-ends-class

**Found by** a model tester of the pages, in Chromium.

**How it showed.** The last teacher's Leave ended the class without a question.

**Cause.** Only phones asked.

**Fix.** A leave, or a change of the lesson, that would end the meeting needs a confirmation.

**Test.** `web/test/class_controls.test.js`.
