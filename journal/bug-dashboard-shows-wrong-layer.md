# dashboard-shows-wrong-layer

**Found by** a model tester, in a browser.

**How it showed.** After a viewer pinned a thumbnail, the dashboard showed the two tiles' layers exchanged.

**Cause.** A forwarder reported its tiles only when the sum of their layers changed. It also missed a replaced source, and the removal of the last tile.

**Fix.** It compares each tile's slot, source and layer, and sends a report that the rate limit has deferred even if the viewer then gets no media.

**Cost.** At most one more report per viewer and 3 s while its tiles change; not measured.

**Test.** `TestViewerStatusFollowsEachChangeOfTiles`.
