# large-log-blocks-start

- **Finder:** the model tester `t4-oper`.
- **How it showed:** after a kill of all global controllers with write-ahead logs of 1.5 GB, they logged `1 of the 3 required global controllers answer` without end.
- **Cause:** each status request parsed the whole log again under the caller's timeout of 5 s, and abandoned requests kept running. etcd bounds the log by entries, not by bytes.
- **Fix:** a stopped member parses its log once (`logCache`). Status requests, exports and comparisons share the result while the segments are unchanged, so a repeated request succeeds.
- **Cost:** the parsed log stays in memory until the member installs a copy or starts.
- **Test:** `TestStoppedMemberParsesUnchangedLogOnce` fails without the fix. With the tester's script, the store is ready after 25 s.

## A running member

A running member without a leader parsed its log for each request, from the segment of its previous checkpoint on. The cache does not suit it: its log can change without a new size or modification time. It now starts at the segment of its last applied entry, so it reads about 64 MB at most.

The expected-failure test used a stub that answers after 6 s, which only a longer timeout could satisfy; that would delay every start beside a paused member. `TestStatusOfRunningMemberOmitsAppliedLogSegments` replaces it, with a real member whose earlier segment is unreadable.
