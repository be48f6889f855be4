# lasting-fast-clock-delays-queue-expiry

- **Finder:** the developer who fixed [fast-clock-blocks-queue-expiry](fast-clock-blocks-queue-expiry.md), by reading.
- **How it shows:** while every new block of the webhook's queue has the time of a fast clock, as when the worker's gateway has one, the queue's expiry is late by the offset. It resumes one retention after the first events with a correct time, or later after a long run of such blocks. An undelivered event with a future time also delays the expiry of the backlog. Only the test has shown the first case, and nothing the second.
- **Cause:** no block has a time that proves the events' real age.
- **Fix:** each event expires by its own time of insertion, which one gateway's clock cannot advance ([history-database](../history-database.md)).
- **Test:** `TestQueueExpiresWhileClockStaysFast`.
