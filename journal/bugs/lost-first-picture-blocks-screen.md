# lost-first-picture-blocks-screen

**Found by** the model tester `forwarder`.

**How it showed.** The uplink lost the whole first picture of a screen that sends only on changes and requests. Its viewer got nothing for 30 s.

**Cause.** The forwarder requested no keyframe before a source's first packet, because a publisher starts with one unasked.

**Fix.** It waits for that keyframe for 950 ms from the first viewer's request, and then requests one.

**Cost.** A screen whose first picture takes longer can get a needless request.

**Test.** `TestUnchangingScreenStartsAfterTheLossOfItsFirstPicture`.
