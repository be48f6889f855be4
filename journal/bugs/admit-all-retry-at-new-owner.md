# admit-all-retry-at-new-owner

**Found by** a model, by reading.

**How it showed.** An `admit_all` that its owner never applied admitted, at the next owner, participants whom the teacher had not seen.

**Cause.** Only the owner's memory had the lobby of the first attempt.

**Fix.** A request with a lower ID than the session's first join at this owner admits only waits that earlier owners stored.

**Cost.** The teacher admits the others again. Not measured.

**Test.** `TestRetryOfAdmitAllAtNewOwnerOmitsLaterArrivals`.
