# outage-during-failover-freezes-firefox

**Found by** a model tester with real browsers. The first cause was a regression of [the consent check for every port](rebinding-lacks-consent.md), and was never released.

**How it showed.** A forwarder's crash together with an outage of 1 s on the client's link, at a round trip of 150 ms, froze Firefox for 3 s in 5 of 11 runs.

| Cause | Fix |
|---|---|
| The consent requests, and the responses to checks, ended 1 s after the first check from the new port. A listening Firefox then sends nothing for up to 5 s | Both continue for `PathFailureTimeout`, 5 s, which is as long as a client keeps a silent transport |
| The outage makes the page restart ICE. Firefox sends feedback from its earlier port until the new check is answered, and then closes that port. This feedback moved the session back, and the media went to the closed port until the next RTCP packet that the successor accepts | For 2 s after an aggressive nomination, RTCP from an earlier ICE generation is processed but moves nothing |

**Result.** Real processes on four cores, with a delay line between two TAP devices and without ICE-TCP. The outage starts at a fixed time after the successor's first response. Longest gaps in ms:

| Start of the outage | Before | After |
|---|---|---|
| With the response | 1,998, 2,016, 2,107 | 1,467, 1,479, 1,724 |
| After 40 ms, before the consent | 4,923, 5,154, 6,251 | 1,556, 1,590, 1,671 |
| After 260 to 360 ms, six faults | 1,035 to 1,382, 3,270, 3,334 | 1,140 to 1,455 |

An outage that starts before `adopt` arrives delays that message by TCP's backoff. Of three outages within 200 ms of the crash, one let the heartbeat timeout replace the WebSocket first, with a gap of 3.3 s. That is the cost of a reconnection, which this fix does not affect. The model tester `verify-transport` repeated it: outages from 50 or 100 ms after the crash froze Firefox for 3.1 to 3.2 s in 3 of 3 faults, and Chromium for 2.1 to 2.3 s. Seven other starts up to 400 ms took at most 2.1 s, and the outage alone 1.3 s. It is not listed as an open bug: the guarantees give 2.8 s for the crash alone, and 1 s of this freeze is the client's own outage.

**Cost.** A member that forges a source address directs up to 50 STUN requests there instead of 10, at the same 10 per second. If only the earlier port works after an ICE restart, its media resumes up to 2 s later.

**Test.** `TestMediaResumesAfterOutageDuringConsentCheck` and `TestReportFromEarlierGenerationDoesNotUndoRestart`.
