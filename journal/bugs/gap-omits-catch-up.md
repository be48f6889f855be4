# A reported gap omitted the time of a catch-up

**Found by** the model tester `history`, by reading.

**How it showed.** If a promoted standby had stopped during a catch-up, `history_gap` began after the lost events, so teachers got incomplete attendance of those lessons.

**Cause.** The period began at the last insertion.

**Fix.** The cursor keeps the time of the last maintenance barrier that it contains, and the period begins there.

**Cost.** A period begins up to two minutes earlier.

**Test.** `TestGapAfterPartialCatchUpCoversTimeOfLostEvents`.
