# screen-keyframe-loop

**Found by** `screen.test.js`.

**How it showed.** Behind a kernel rate limit of 400 kbps, a slide took 4 to 6 s instead of 2 s, and the link was never idle.

**Cause.** A regression of 23544f2: a long queue requested keyframes of tiles without a backlog. A screen's keyframe then filled the queue again.

**Fix.** A screen without a backlog requests none.

**Wrong guess.** The estimate. tbf passes a segmented burst whole, so the queue passes for another flow's and the estimate is far too high, but it was so before.

**Test.** `screen.test.js`.
