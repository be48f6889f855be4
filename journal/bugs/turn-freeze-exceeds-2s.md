# turn-freeze-exceeds-2s

**Fixed for the Go client** up to a round trip of about 1.3 s. Found by a model that [measured TURN's freezes](../turn.md#freezes).

**How it showed.** A paused TURN server froze the Go client's video for 2.4 s at a round trip of 600 ms.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The client probed its other allocations only when it repeated a check, and then waited a round trip for the response | It nominates another allocation with the first check after media has stopped. It probes the previous one, which can undo that |
| A keepalive just before the silence timeout delayed that check by up to 500 ms | A relayed route has its own timer |
| The forwarder waited for feedback on the packets that went to the silent server, and then for NACKs | At a change to one of the cluster's TURN servers with overdue feedback, it gives up that feedback and repeats the unacknowledged video |
| Two probes that were answered together caused two nominations. If they changed their order, the two directions used different servers until the first feedback, and a silent uplink went unnoticed for 2.5 s | A probe from before the last selection selects nothing |

At a round trip of 800 ms on real processes, the first fix alone froze for 2.4 and 3.2 s, and with the third for 1.4 to 3.2 s. With the first three, 5 of 29 runs under the race detector froze for over 3 s. With all four, 36 of 36 froze for 1.4 s: the detection and one round trip.

**Cost.** When all media of a relayed client ends, it changes to another server.

**Failed attempts.** The first fix was once dropped, because it gains nothing by itself. The third, applied to every nomination, raised the repairs of a simulated class with frequent changes of address to 2.6% of its bytes, above the limit.

**Still open** in browsers, which allocate again in an ICE restart. Chromium froze for 1.5 s at 400 ms and for 2.7 s at 800 ms, behind a proxy that does not delay TCP's handshake. [A pool of allocations](../turn.md#freezes) was withdrawn.

A prototype let the forwarder change the downlink by itself: after 0.5 s without feedback, it sent to the client's allocation on the other server, which had consented at the join, and repeated the unacknowledged video. The change happened in 2 of 2 runs at 800 ms, and Chromium still froze for 2,750 ms in both. Whether the browser had closed that allocation or ignored it was not traced. The prototype was not kept.

**Test.** `TestSilentTURNServerFreezesDistantViewerForUnderTwoSeconds`, `path_selector_test.go` and `TestChangeToTURNServerAfterPathFailureRepeatsUnacknowledgedVideo`. `distant_turn.test.js` is expected to fail.

The first test uses real time, so a stall of over 0.5 s fails it. A version that subtracted stalls was [withdrawn](../reviews/transport.md).
