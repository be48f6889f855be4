# unfinished-recordings-raise-no-alert

**Found by** the model tester `operator-7`.

**How it showed.** S3 did not answer the gateway, and 80 recordings ended together. They stayed `pending` without `GalemeetRecordingsAreNotFinished`.

**Cause.** The finisher counted one failure per batch. With 16 recordings at a time and a timeout of a minute, the batch outlasted the alert's window of 3 minutes. The handover to another gateway waited as long.

**Fix.** A batch starts no further recording after 30 s. The rest stays due.

**Cost.** None.

**Test.** `TestUnresponsiveStorageFailsALargeBatchAfterOneTimeout`.
