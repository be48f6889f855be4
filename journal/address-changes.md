# The forwarder follows a new address, and tells the client

## Problem

`unstable-links.yaml` failed check 9 on every seed. A NAT changes a client's IP address silently. Video then stopped until the client's silence check, 625 ms later, and its subscriptions waited for the heartbeat timeout of 2 s plus six round trips. A change of Chromium's own address took 2.2 s.

Figures without another label are simulations.

## Finding the new address

The client's next feedback leaves within 62 ms, but the forwarder tried it only on sessions with the same IP address. It now tries the sessions whose SRTCP index the datagram continues; the index and the sender are not encrypted. The same budget of comparisons bounds the search.

At a round trip of 195 ms, NACKs alone still left freezes of 187 to 200 ms in the pictures that were in flight. So the forwarder repeats them unasked. The first window, a round trip and a feedback interval, missed packets that a burst interval had delayed. It now starts a round trip before the last datagram from the old address.

Three cases remain, in 2 of 30 seeds and in a harsher scenario. No sender can avoid them:

| Case | Why |
|---|---|
| The last feedback left just before the change | Nothing arrives, so no feedback follows. The next datagram is a report, up to 450 ms later for a phone, and a page cannot send one on demand |
| The link needs 70 ms or more for the repeated packets | Together with a round trip of 175 ms, they miss their deadline |
| Two changes within a round trip | The repair goes to the second dead address |

## Telling the client

Once media recovers by itself, nothing tells the client that its WebSocket is dead.

| Option | Outcome |
|---|---|
| Shorter heartbeats, or a second socket when one is late | Not built. Both cost an overloaded gateway more. By arithmetic a distant client would still exceed the 2 s of a speaker change |
| A ping after a burst of loss | Not built. It fires on congested links, where the answer is late too |
| Compare the mapped address of a check | Not built. A page can cause a check only by an ICE restart |
| Restart the octet count of the sender reports | Built first. It went unnoticed after an outage, when the previous count was small too |
| **Count the changes in the top bits of the packet count** | Chosen. Any later report shows it, and Chromium and Firefox both expose it |

The Go client waits 125 ms before it acts, which is the mean delay of the page's polling.

A change between the WebSocket's handshake and the first connectivity check is still found only by the heartbeat timeout.

## Outages

Two of 30 seeds left a roster outdated for 5.0 and 8.1 s after an outage. In the second, the client had closed its transport after 5 s of silence, 0.2 s before the link returned, and a WebSocket attempt from the outage waited in TCP's backoff. A client now keeps its transport while no gateway could replace it. The first answered check ends the backoff.

A change of address during the DTLS handshake took 2.5 s, the interval of keepalives. The Go client now checks every 900 ms until it is connected. That is the interval of libwebrtc on a path that is not stable yet, from memory of its source.

## What check 9 counted wrongly

| Reports in 30 seeds | Cause |
|---|---|
| 8 seeds | After a publisher's outage, the reference omits its tile for 5 s and gives the bandwidth to a later one. The forwarder serves the earlier tile again, as it must, and suspends the later one |
| 2 seeds | The scheduled speaker had no link or no transport, so clients showed the tiles of the previous speaker |

Both are now indirect causes, which excuse no loaded forwarder. The smoothness score is unchanged.

| Build | Seeds | Fail checks 1 to 9 |
|---|---|---|
| Start | 1 | 1, with 5 freezes |
| Following, repeating and octet counts | 1 to 12 | 7 |
| And the window from the silence, and checks during the handshake | 1 to 30 | 11 |
| And outages, and the checker's rules, also that for pictures in flight | 1 to 18 | 0 |
| And the counter, on unused seeds | 101 to 124 | 1 |

In seed 109, the forwarder suspended a tile for a recovered one 0.5 s before that one's keyframe came, and the checker counts that time. Six of those 24 seeds had late downshifts. With real processes on 8 reserved cores of a shared VM, seeds 201 to 203 all pass.

## Chromium's own address

Chromium on Linux reports a changed address to a document after 2 s, and binds its sockets to the addresses that it knows if the page may use a camera. `transport-adoption.md` rejected a peer connection of another frame, because only that frame can play its audio.

A new frame starts with the current addresses, and Web Audio can copy its audio to the page. So the client opens a hidden frame at each ICE restart. If that has an unknown address, its peer connection carries the media for 4 s, and then hands over to the page's as in a planned move. The page's own connection is preferred because of its echo canceller and the copy's delay; neither was measured. The cost is two handshakes, and two restarts of the camera at 180p.

Real processes on 8 reserved cores of a shared 32-vCPU AMD EPYC VM, longest gap in ms. "After" is the median and the longest of 16 and of 8 changes:

| Change | Browser | Before | After |
|---|---|---|---|
| Own address | Chromium | 2,183 and 2,283 | 858, 1,117 |
| | Firefox | 436 and 775 | 603, 803 |
| A NAT's address, 40 ms round trip | Chromium | Not measured | 133, 200 |
| | Firefox | Not measured | 94, 115 |

With 127.0.0.x as the NAT's addresses, Firefox failed its consent checks after 30 s; with routable ones it does not. The NAT is a relay in the test, because the kernel refuses a stateless address rewrite in a user namespace. The test therefore sees that the WebSocket is replaced, but does not cut it.
