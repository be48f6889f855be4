# restored-tab-keeps-token

**Found by** the model tester `sdk`.

**How it showed.** A tab that Firefox reopened after 70 s, or a killed Chromium restored, joined as its previous user.

**Cause.** Only `pagehide` dated the stored token. A browser can save a tab before that event, or without it.

**Fix.** The page dates the token when it stores it, and every 5 s. A token without a recent date is discarded. A fragment without a token is a damaged link, and no longer continues as the tab's member.

**Cost.** A tab that the browser has discarded, or that crashed, needs its link again after 60 s.

**Test.** `web/test/lesson_state.test.js`.
