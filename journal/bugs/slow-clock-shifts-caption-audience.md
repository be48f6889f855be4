# slow-clock-shifts-caption-audience

**Found by** a model tester, as a lead from reading.

**How it showed.** After a takeover by a gateway with a slow clock, and until that clock had caught up, a newcomer got the caption of speech that began before its join. A member who had just changed its room got no captions.

**Cause.** The speech was dated by the owner's clock. The join had [the previous owner's last time](slow-gateway-reverses-attendance.md), and the move that owner's clock.

**Fix.** `captionClock` converts both to this owner's clock. It remembers the time of each join that it commits, and shifts the previous owner's times by how far the latest of them was ahead at the load. The format is unchanged.

**Limit.** That shift is a lower bound, so it can only withhold a caption. The conversion was only in memory, until [a later fix](second-takeover-replays-caption.md) stored it.

**Tests.** `TestCaptionOfSpeechBeforeJoinIsWithheldAfterTakeoverBySlowClock`, `TestCaptionReachesMovedMemberAfterTakeoverBySlowClock`.
