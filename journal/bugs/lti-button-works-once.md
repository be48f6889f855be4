# lti-button-works-once

**Found by** a model, in Moodle's `mod/lti/auth.php`. No real platform was run.

**How it shows.** A second click on **Open the meeting in a new window** opens an error page of the platform.

**Cause.** Moodle deletes the `lti_message_hint` at its first use, and only a reload of its page issues another.

**Fix.** After the click, a sentence that says so replaces the button.

**Cost.** A platform that accepts a hint repeatedly needs the reload too.

**Test.** `web/test/learning_platforms.test.js`.
