# second-screen-is-thumbnail

**Found by** a model tester of the pages, in Chromium.

**How it showed.** Students had a second teacher's screen as a thumbnail, and its owner was not told.

**Cause.** The stage has the screen of the teacher who joined first.

**Fix.** The banner tells the owner of any other screen whose screen has the stage.

**Rejected.** Giving the stage to the newest screen: the roster has no order of shares, so latecomers would see another one.

**Test.** `web/test/class_controls.test.js`.
