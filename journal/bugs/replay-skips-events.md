# replay-skips-events

**Found by** the model tester `connectors`.

**How it showed.** After a store outage, a replay answered 200 and delivered 0 of 20 events.

**Cause.** The binary search assumed that the queue is in order of event time within a minute. A retried commit keeps its time from before the outage.

**Fix.** Each block of the queue stores when it was queued, which bounds the times of all earlier events. The search uses that, then decodes at most 32 records to find the first event. replay-after-upgrade.md covers the blocks of earlier releases.

**Rejected.** A running maximum of the event times: one event from a clock that is ahead would disable the search for good. A linear scan: three days are about 29,000 records.

**Test.** `TestReplayIncludesEventsBeforeDelayedCommit`.
