# fast-clock-blocks-queue-expiry

- **Finder:** the model tester `t4-store`.
- **How it showed:** after one session on a gateway whose clock was a year ahead, no later delivered webhook event expired.
- **Cause:** `ExpireQueue` deletes only the oldest record, and waited until the time of each of its events had passed the horizon.
- **Fix:** a delivered event whose time is still in the future expires once a block that was queued with or after it has a time before the horizon. That proves its real age. All other events expire as before. `prune` uses the same function.
- **Not covered:** [lasting-fast-clock-delays-queue-expiry](lasting-fast-clock-delays-queue-expiry.md). An offset below the retention still delays the expiry by the offset.
- **Cost:** one more store read per step, and a logarithmic number while such a record is the oldest.
- **Test:** `TestEventOfFastClockDoesNotBlockQueueExpiry` deleted 0 of 4 records without the fix. `TestBlockOfSlowClockExpiresNoEarlierEvent` checks that a slow clock's block shortens no retention. The tester's script passes on real processes.
