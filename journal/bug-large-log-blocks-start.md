# large-log-blocks-start

Fixed for stopped members. Open for a running member without a leader.

- **Finder:** the model tester `t4-oper`.
- **How it showed:** after a kill of all global controllers with write-ahead logs of 1.5 GB, they logged `1 of the 3 required global controllers answer` without end.
- **Cause:** each status request parsed the whole log again under the caller's timeout of 5 s, and abandoned requests kept running. etcd bounds the log by entries, not by bytes.
- **Fix:** a stopped member parses its log once (`logCache`). Status requests, exports and comparisons share the result while the segments are unchanged, so a repeated request succeeds.
- **Cost:** the parsed log stays in memory until the member installs a copy or starts.
- **Test:** `TestStoppedMemberParsesUnchangedLogOnce` fails without the fix. With the tester's script, the store is ready after 25 s.

## Still open

By reading, a running member without a leader still parses its log for each request, from the segment of its previous checkpoint on. If that takes over 5 s, restarted members that need its answer wait until it is restarted too. The cache was not extended to it: its log can change without a new size or modification time, and a stale position could lose acknowledged writes. No other fix was tried. A log that fails to parse is not cached either.

`TestStatusOfRunningMemberWithLargeLogIsCollected` is expected to fail. It uses a stub that answers after 6 s; the case has not been run on real processes.
