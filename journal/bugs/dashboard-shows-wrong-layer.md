# dashboard-shows-wrong-layer

**Found by** a model tester, in a browser.

**How it showed.** After a viewer pinned a thumbnail, the dashboard showed the two tiles' layers exchanged.

**Cause.** A forwarder reported its tiles only when the sum of their layers changed. It also missed a replaced source, and the removal of the last tile.

**Fix.** It compares each tile's slot, source and layer, at each maintenance. Such a report repeats the last estimate, and the gateway does not pass it on.

**Cost.** At most one more control event per viewer and 3 s while its tiles change; not measured.

**Failed attempt.** The first fix also sent each such report to the client, which is not told its tiles. With those messages, the simulation `downloads-on-all-links` had an enhancement ratio of 0.947, below its limit of 0.95.

**Test.** `TestViewerStatusFollowsEachChangeOfTiles`.
