# The correction of a slow clock deleted new records

**Found by** the model tester `operator-10`.

**How it showed.** The only host booted 100 days behind, and recorded a lesson. Within a minute of the next boot with the true time, that lesson and its recording were deleted.

**Cause.** Their retention started at the slow time, and the controllers' reports [return to their peak at once](host-clock-deletes-history.md).

**Fix.** No retention starts before the store's peak time. Erasures and gaps keep the present time, because a later one would cover later sessions. While an event's recorded time is in the future, the age of the webhook's backlog counts from the event's own time.

**Cost.** Two more store reads per second of insertions and per recording; not measured. A corrected fast clock looks the same. Records from then on [are kept longer](corrected-fast-clock-delays-expiry.md), and spared by `prune`, by as much as the peak is ahead. That is at most the time for which the wrong clock ran, unless it created the store or an operator confirmed its time.

**Test.** `TestRetentionOfEventsFromSlowClockStartsAtThePeakTime`, `TestRetentionOfRecordingFromSlowClockStartsAtThePeakTime`.
