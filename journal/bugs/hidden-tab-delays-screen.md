# hidden-tab-delays-screen

**Found by** the model tester `t3-clients`.

**How it showed.** An unchanged canvas that a hidden Chromium tab shares as a screen reached a newcomer after 15 s.

**Cause.** The repetition of its picture counted 12 ticks of a timer, which take 1 s each in a hidden tab.

**Fix.** It measures the elapsed time, from the poll before the last picture. The wait was then 3.5 and 3.7 s; counted from the poll after it, 5.7 s.

**Test.** `screen_repetition.test.js`.
