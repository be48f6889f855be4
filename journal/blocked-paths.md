# What a blocked path costs a browser

A model tester reported that Chromium needs 4 to 5 s to change from UDP to TCP, and that a blocked uplink freezes video for 4 to 8 s.

Real processes on four cores, with a round trip of 150 ms, no TURN server, and a firewall rule that starts during the lesson. Longest gap in ms, of one fault each:

| Blocked | Chromium | Firefox | New path |
|---|---|---|---|
| The client's port, both directions | 1,150 | 968 | Another UDP port |
| All UDP | 4,566 | 1,434 | TCP |
| All UDP to the client | 4,050 | 1,270 | TCP |
| The client's port, to the forwarder | 4,933 | 5,729 | A new connection |
| All UDP to the forwarder | 8,183 | 4,221 | TCP |

These follow the documented timeouts, so nothing was changed, and the manual now has the figures. The model tester `verify-transport` also found no promise that limits these times: the table of failures in the guarantees covers the cluster's nodes, not a client's firewall.

- The 1 s after which clients add TURN concerns a path that has never answered. A path that stops has `PathFailureTimeout`, 5 s.
- Chromium [keeps a silent path](turn.md#freezes) unless a newer one has at least its priority. A pair's priority follows the lower of its two candidates, and the page cannot raise that of its own TCP candidate.
- With a blocked uplink, the page still receives the packets that solicit feedback, and waits for `uplink_timeout` with `has_failed`. The tiles are suspended after 1 s without feedback.

Untried: a new connection as soon as only TCP answers, or at the first `uplink_timeout`. Either would also replace the transport in an ordinary outage of 1 to 5 s, which then costs a handshake and keyframes.
