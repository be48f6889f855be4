# distant-firefox-restarts-relay

**Found by** the model tester `clients-8`.

**How it showed.** Without any fault, Firefox through TURN at a round trip of 600 ms froze for up to 3.2 s again and again, and opened new connections.

**Cause.** The TCP connection to the TURN server stalls for about a round trip whenever its window is full. The page took 500 ms of silence for an interruption, and restarted ICE. That ends Firefox's working path, and a new relay takes six round trips.

**Fix.** In a relayed session, Firefox restarts ICE only after a silence of two round trips. Chromium keeps its path during a restart, so it does not wait. The longest gap in 80 s on real processes fell from 3,201 to 584 ms, which is TCP's own stall.

**Cost.** Above a round trip of 250 ms, Firefox leaves a silent TURN server at least 1 s later.

**Test.** `path_monitor.test.js` has the rule. No test in CI runs Firefox over a delayed TCP path.
