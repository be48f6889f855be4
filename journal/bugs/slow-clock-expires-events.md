# slow-clock-expires-events

**Found by** a model, by reading.

**How it showed.** With an injected clock 30 days behind, a new attendance event was deleted in the next pass, and an undelivered one was dropped. A reader with that clock got no event.

**Cause.** Expiry used the writer's time, and a read ended at the reader's.

**Fix.** A gateway's probe of the store reads the global controllers' time. A writer that is over a minute behind it stores that time under `events/last/`, and reads extend to it. An undelivered event's retention counts from when it was queued. Events keep their wrong timestamps: correcting the gateway's clock would let controllers on one machine with a wrong date expire every token.

**Cost.** Two more keys per commit while the clock is behind. One more read for an audited API call and for attendance. Not measured. Controllers whose clocks are ahead prolong the retention. An event that is over 90 days behind is readable only once it is archived, within about a minute.

**Test.** `TestSlowClockOfOwnerShortensNoRetention`, `TestSlowClockOfReaderHidesNoEvent`, `TestSlowClockOfOwnerDropsNoUndeliveredEvent`. `TestCountEventsThatExpireUndelivered` relied on the bug, and now advances the clocks instead of backdating its events.
