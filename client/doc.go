// Package client joins a galemeet meeting, publishes media and receives the other members' media.
//
// [Client] is the goroutine-safe interface for applications; it owns its sockets.
// [Engine] is the same logic without I/O, for programs that run many sessions on
// their own event loops. Both speak the protocol of a browser: JSON over a
// WebSocket to a gateway, and ICE, DTLS and SRTP to a forwarder.
//
// # Requests
//
// Chat messages and votes keep their order, as do captions and the other requests. None of the three kinds
// waits for another, so a leave discards unsent messages. If a restore of the store loses a change that turned
// a source off, the client repeats it as a request of its own.
//
// # Delivery
//
// The positions of each source strictly increase, across failovers and planned moves. A source starts at a
// keyframe. It changes its transport only at a keyframe, or after a picture that both transports end with the
// same packet. Nothing is delivered from a forwarder that the newest assignment omits. A [Client] returns only
// complete pictures whose references it has returned.
//
// Missing packets are requested as Chromium does. A missing audio packet holds back the later ones for up to 200 ms.
//
// # Publishing
//
// Video is VP9 in the mode L3T1, or L3T1_KEY with [Picture.KSVC]. The uplink's estimate starts at 300 kbps,
// so the first pictures have one layer.
//
// # Cost
//
// All sessions of a process share one DTLS certificate. A connected transport with five slots takes about 5 kB,
// and publishing 5 kB more plus 0.8 s of packets. BenchmarkReceive measures the time per received packet.
package client
