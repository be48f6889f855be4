# short-wait-is-not-counted

**Found by** the model tester `t-data`.

**How it showed.** A lobby wait of under 500 ms did not prolong the 10 minutes for which students wait after `end`.

**Cause.** The owner sampled the lobby once per tick.

**Fix.** The start of each wait counts, in memory and in its commit.

**Test.** `TestWaitBetweenTwoTicksProlongsWaitAfterEnd`.
