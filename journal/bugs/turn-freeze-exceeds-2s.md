# turn-freeze-exceeds-2s

**Partly fixed.** Found by a model that [measured TURN's freezes](../turn.md#freezes).

**How it showed.** A paused TURN server froze the Go client's video for 2.4 s at a round trip of 600 ms.

**Cause.** The client probed its other allocations only when it repeated a check, up to 500 ms after the first one.

**Fix.** It probes them with the first check after media has stopped. Three runs on real processes froze for 1.84, 2.00 and 2.00 s.

**Cost.** When all media of a relayed client ends, it may change to the server that answers first.

**Failed attempt.** Switching at that check without a probe froze for 1.90, 1.90 and 2.03 s, so the saved round trip is spent elsewhere, probably on the repair of the missed pictures.

**Still open.** The detection takes 625 ms, and two round trips follow. Browsers need six, and [a pool of allocations](../turn.md#freezes) was withdrawn.

**Test.** `TestFirstCheckAfterMediaStopsProbesOtherTURNServer`. `TestSilentTURNServerFreezesDistantViewerForUnderTwoSeconds` is expected to fail, at a round trip of 800 ms.
