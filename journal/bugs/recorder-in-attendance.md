# recorder-in-attendance

**Fixed.** Found by the independent promise check, with `-features -shards 2 -changes -faults 16 -seed 9410101`.

**How it showed.** A shard was added while a lesson was recorded. The attendance then had a session of `_recorder`, which never ended, so the lesson counted as running and its records would never have expired.

**Cause.** After a restore, a gap or a new shard, the history is compared with the stored rosters. That list had the recorder, whose join and leave have no events.

**Fix.** The list omits it. **Test.** `TestListSessionsOmitsRecorder`.
