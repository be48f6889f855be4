# full-fleet-stays-unreached

**Found by** a model tester, on real processes with six forwarders of 40 Mbps and the packets between one forwarder and all clients dropped.

**How it showed.** Small meetings moved. The classes of 28 and 30 had no media for the whole fault, 14 to 24 s, in three faults.

**Cause.** The move off an unreached forwarder needed room for the meeting's present load. A failover may also use the reserves, so a crash of that forwarder would have been served.

**Fix.** That move uses the reserves too, and still tries each forwarder once.

**Test.** `TestMeetingsLeaveUnreachedForwarderOfFullFleet`.

**Slow moves.** In one more run of three faults on that overloaded fleet, most meetings moved after 8.5 s, and two cases took longer.

| Case | Cause | Fix | Test |
|---|---|---|---|
| 8.5 s | A client reported once, which counted for 2 s, and the leader waits for 2.5 s | Both clients repeat the report every 2 s | `traces/media_path` |
| A class with many rejoins waited 16 s | By reading, newcomers who never connect counted against the majority | Those admitted since the first report abstain | `TestNewcomersWhoNeverConnectDoNotOutvoteTimedOutMembers` |
| A healthy class was consolidated onto the forwarder 1 s after another had left it | A forwarder was avoided only once all its meetings were leaving | For 30 s it gets no optional move, and other planned moves only if nothing else fits | `TestOptionalMovesAvoidUnreachedForwarder`, `TestDrainPrefersForwardersThatAllMeetingsReach` |

**A failed attempt.** At first every transport that had never connected abstained. Three tests showed that one report is then a majority while the owner has not yet heard of the others' connections.
