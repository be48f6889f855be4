# blocked-log-stops-cluster

**Found by** the model tester `review`.

**How it showed.** A paused reader of the leader's standard error stopped all new meetings.

**Cause.** Log lines were written synchronously, under the term's mutex.

**Fix.** Every node writes through a queue of 8,192 lines, drops the rest and logs their number.

**Cost.** A crash loses the lines that are still queued.

**Test.** `TestStalledReaderBlocksNoLogCall`, `TestNodeServesWhileItsLogPipeIsFull`.
