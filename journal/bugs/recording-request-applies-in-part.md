# recording-request-applies-in-part

**Found by** a model developer that read `deleteRecordings`.

**How it showed.** With several IDs, of which one was being recorded, `deleteRecordings` answered `FAILED` and had deleted others. `updateRecordings` did the same if one recording's metadata became too large. A deletion also skipped a part that had ended without media, so the `recordID` returned once an isolated recorder delivered that part.

**Cause.** Each part was checked just before its own change. Deletions used the list of `getRecordings`, which omits failed parts.

**Fix.** All parts are checked before the first change, and a change covers failed parts too.

**What remains.** An outage between two changes gives an error whose outcome is unknown, as for any write, and a repetition completes the request. IDs that match nothing are ignored if one matches, which that repetition needs.

**Test.** The last three cases of `TestBigBlueButtonRecordingsInEveryState`.
