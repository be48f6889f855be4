# firefox-never-shows-screen

**Found by** the model tester `t3-clients`, also on 476af7e.

**How it showed.** A Firefox viewer never saw a shared screen whose video slot had carried a camera, as in any class with six cameras.

**Cause.** A screen's packets ask for a playout delay of zero. After frames with the normal delay, Firefox decodes such frames but renders none. It probably takes their render time of zero for an old one; that was not checked in its source.

**Fix.** Firefox does not offer the extension.

**Cost.** Firefox's jitter buffer can delay a slide; not measured.

**Test.** `firefox_video.test.js`, "shows a screen in a slot that has carried a camera".
