# Changed tests of consent, TURN and keyframe sizes

The model tester `verify-transport` read the changes of 7c2708de, 927726b0, c9204a2f and daddf987. It wrote none of them.

| File | Change | Verdict |
|---|---|---|
| `client/turn_freeze_test.go`, `client/cluster_test.go` | The limit of 2 s applied after subtracting the gaps of a control viewer | Looser. **Restored.** The control shares the forwarder and the publisher, so it excused their freezes too, without a bound: freezes of 2.2 s passed. The old test was not wrong. It still uses real time, with a margin of 0.5 s |
| `internal/recorder/first_picture_test.go`, `internal/recorder/cluster_test.go` | A viewer watches until both uplinks are measured, in place of a sleep of 3 s | Accepted. The assertion is the same, and no layer is demanded when the recording starts. The sleep assumed that measurement without checking it. No test now covers a publisher that nobody has watched, for which the manual promises no resolution |
| `internal/forwarder/engine/consent_test.go` | Two unedited tests follow `consentTimeout` from 1 s to 5 s | As strict: the count of requests is exact, and no media may be sent. The protocol documents the 5 s |
| `internal/forwarder/engine/nomination_test.go`, `internal/forwarder/engine/keyframe_transfer_test.go`, `internal/gateway/forwarding/failed_paths_test.go` | Only additions | These and the additions to `consent_test.go` are six tests. All six fail in a build without their fixes |

## Real browsers

Chromium and Firefox, at a round trip of 150 ms and without ICE-TCP. The faults were crashes, drains, blocked ports, a NAT's changes of port and outages of 0.7 to 3 s, some of them together.

| Page | Faults | Result |
|---|---|---|
| The current library | 8 | No `rehome` and no new connection |
| The same, with each answer applied 400 ms late | 10 | No `rehome`. After a blocked port, Chromium opened a new connection itself and froze for 4.9 s |
| Without the password in ICE restarts | 8 | At most one `rehome` per fault and browser, and none between faults |

Such a page also restarts ICE in an outage of 0.7 s, and then needs a new connection. Firefox froze for 1.8 s in it, and for 5.7 s in an outage of 3 s.

The refresh of keyframe sizes passed through the same rate limits as other requests, but [froze all viewers of a detailed scene](../bugs/stale-keyframe-size-holds-layer.md), and is reverted.
