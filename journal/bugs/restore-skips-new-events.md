# restore-skips-new-events

**Found by** the model tester `connectors`.

**How it showed.** After a restore during a delivery, 20 of 60 new events never reached the webhook.

**Cause.** A retried confirmation compared only the cursor. A restore assigns the sequence numbers again, so the cursor moved past the end of the restored queue.

**Fix.** A position in the queue is a generation and a sequence number. Every event transaction reads the generation key, and a confirmation or replay from another generation has no effect.

**Test.** `TestConfirmationFromBeforeRestoreSkipsNoNewEvent`.
