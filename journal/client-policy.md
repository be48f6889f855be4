# One policy for the Go client and the browser

## Problem

The load generator and the simulator run the Go client, and students run the browser's. Each had its own reconnection code, and each fix had to be made twice. A review listed three differences. Reading both side by side found 17, so the benchmarks said little about a class's behavior in a failover or an overload.

## Options

| Option | Outcome |
|---|---|
| Compile the Go engine to WebAssembly | Not built. One implementation, but the Go runtime alone is over a megabyte for each of 180,000 joining pages |
| Share only constants | Insufficient: most of the differences are rules |
| Two state machines without I/O, generated constants, and shared traces | Built |

`web/client/membership.js` takes the time with each input and calls a host for I/O. `connection.js` is that host. `api/signaling/internal/jsgen` writes the types and constants, and its test fails if they are outdated. It uses `go/types`, because the page needs JSDoc and evaluated constants and has no build step.

## The differences

| Case | Go before | Browser before | Now, and why |
|---|---|---|---|
| Backoff after a lost connection | At once, then up to 0.8 s | Up to 3 s | Go's: a member must resume before it expires |
| A join is refused | Retries on the connection | New handshakes at the next gateway | Go's: a handshake adds to the overload that caused the refusal |
| `unavailable` for a join or resume | Leaves after 2 s | Leaves at once | Go's: the cause is usually the owner or the store |
| A join has heartbeats but no answer | Repeats it, next gateway after 4 s | Waits forever | Go's |
| A request has no answer | Repeats it after 2 s | Waits for the next connection, and blocks its queue | Go's |
| First message after the handshakes | 2 s and four round trips, doubling | The rest of 5.5 s | Go's |
| That timeout skips the gateway's zone | Yes | Only during the handshakes | Go's |
| Order of the gateways | From a random index of the last announcement | As announced, and never forgotten | Go's: it spreads a failed gateway's clients |
| New session ID | After 10 s of uncertainty | After 10 s, also in the lobby or while refused | Go's |
| `outcome_unknown` ends the connection | Reconnects at once | After `retry_after_ms` | Go's: it delays a failover |
| A request's refusal reports the session's end | Ends the session | Waits for another error | Go's |
| Gateways that refuse the connection | Backoff from the second | One attempt each first | The browser's: the serving one is found sooner |
| The media path recovers | Replaces an opening connection | Also ends the backoff | The browser's, for any connection before its first message |
| Captions | In the chat's queue | Own queue | The browser's: a transcription can take 10 s |
| A caption with audio has no answer | Uploads it again every 2 s | Never | After 30 s |
| A newcomer's handshake is refused for overload | Retries after 1.5 to 6 s | After 0.4 to 2 s | Go's, which the gateway's goodput was measured with |
| A repeated roster request is refused with the session's end | Not applied | By `last_request` if present, else not applied | By `last_request`, else unknown. Both could report an applied request as refused |

## What remains different

A browser hides a handshake's progress and the cause of its failure, and opens one WebSocket per host at a time. So it has one timeout for all handshakes, and an HTTP probe instead of a second WebSocket.

Refused handshakes were first left different too, because giving every failure the interval of an overload would delay a class by up to 9 s after an outage. But the gateway refuses only after 1 s, while a stopped one resets the connection at once, so the browser now infers the cause from the delay. Two cases escape that: a gateway whose queue is full refuses sooner, and after ten other failures Chromium's own delay of WebSockets would imitate a refusal. Both get the earlier 0.4 to 2 s, as does a failure after 3 s or more, which may be a lost host.

One run with real browsers against a mock server on loopback, on a loaded VM:

| Mock | Firefox ESR | Chromium 156 |
|---|---|---|
| The alert after 1 s | Fails after 1.0 s; 4 of 4 recognized | Fails after 2.0 s, and the first time after 3.1 s; 3 of 4 recognized |
| A reset at once, 20 times | Under 0.1 s each | Under 0.1 s for 11, then 0.3, 0.4, 1.1 and up to 4.8 s; none taken for an overload |

The guess that Chromium would fail after 1 s was wrong. It evidently repeats the TLS handshake once after the alert, so an overloaded gateway refuses twice as many connections per attempt as the load generator makes it. The generator does not model that.

Only the browser replaces an expired session, and only its host discounts a pause of the process.

The media path's eight timeouts are generated from `api/signaling` too. The browser polls statistics every 250 ms and the Go client sees each packet, so their traces give each output a window of one poll. The traces found one difference: a keepalive that fell into the start of a silence let the Go client report up to 625 ms earlier, which a page cannot. It now waits as the browser does. Chromium's own rule for a lost uplink is [gone](bugs/forwarder-without-ingress.md).

## The traces

The outputs were written by the Go client and then read against the rules above. Every random choice is the largest, because a source of zeros never ends the rejection sampling of `rand.Int64N`. Seven of the nine files passed in JavaScript at the first run. The other two differed by 1 ms, because the runners did not run a timer again that had been scheduled for the current time.

3,300 random traces of up to 60 inputs each, from a temporary script, gave the same outputs at the same times in both clients, except five. In those, the 10 s of an uncertain join ended during a handshake. The browser builds its join when the WebSocket opens and so takes the new ID, while the Go client has queued the join before. The meeting remembers a session for longer than that difference.

The browser used to create a connection object per session, and to repeat changes from rejected promises. With synchronous queues, a change that a `change` listener made during the replacement would have overtaken those. The state machine now moves them to the next session itself.
