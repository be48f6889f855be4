# A deletion from S3 was acknowledged before the storage had it

**Found by** a model's review of the access logs. A test then reproduced it.

**How it showed.** A recording was deleted, and the host was lost before the finisher ran, or during an outage of S3. After the restore, the recording was listed and played again.

**Cause.** Only the finisher wrote the deletion's entry. A directory's media is deleted before the answer, but a bucket's can take too long.

**Fix.** The request first writes `deleted-ID` to its lesson's log, which each playback lists anyway, and which the search repeats.

**Rejected.** Writing it after the commit, as for a publication: after a 503, the repeated request would get 404 and write nothing.

**Cost.** One more object per deletion. While S3 is down, a deletion gets 503. No link plays then either.

**Test.** `TestDeletionFromBucketOutlivesTheDatabaseOnceAcknowledged`.
