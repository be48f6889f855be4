// Package generator runs the synthetic participants of a scenario plan against a cluster.
//
// A Generator is one process's share of the plan. It runs event loops, each of which owns its
// sessions, their sockets, a timer wheel and a history file. A session is a client.Engine whose
// media and signaling pass through an emulated access link.
//
// A loop handles every timer and packet at its scheduled time, in the order of those times, so a
// loop that runs slightly late does not distort the emulation. The history records how late it ran.
//
// # Emulation
//
//   - Event loops: One per core that the load needs, each with a timer wheel. A loop polls its sockets every
//     millisecond and handles each event at its scheduled time.
//   - Worker processes: At most 4 loops and 15,000 clients each, which keeps them under 20,000 open files. If the
//     scenario pins all cores, each loop gets its own process and cores.
//   - Memory: Before the start, workers make 200 KB per participant resident, 400 KB more per full-media session, and
//     room for publishers and rosters. Dedicated sockets need six times that. The limit is a quarter of the machine's memory.
//   - Media packets: They enter the emulated links at the kernel's arrival time. Each one that a link delivers is
//     authenticated, decrypted and checksummed.
//   - DTLS handshakes, large roster messages: They run after the loop's due events.
//   - Addresses: Each client has an address in 127.128.0.0/9, within its provider's range. A few wildcard sockets per
//     loop serve them all, without UDP_GRO.
//   - Downlink: The forwarder's egress limit (50 ms of queue), then the provider's queue, then the access link. All
//     workers share the first two through shared memory.
//   - Signaling: The link's delay and jitter below TLS, one round trip for TCP's handshake, and a retransmission
//     timeout per lost segment. A session keeps its TLS session tickets.
//   - Abrupt leave, address change: The old TCP connection stays open but acknowledges nothing. As with NAT rebinding,
//     nothing tells the client of its new address.
//
// # Similarity to a browser
//
// A session costs the servers what the browser client costs in Chromium 156 with one network interface:
//
//   - Offer: A microphone, a camera, a screen, three audio slots and the layout's video slots, whatever the member will
//     publish.
//   - Transport-wide feedback: 16 per second.
//   - Receiver reports: One datagram per second for each video slot, used or not.
//   - Sender reports: One per 360 kbit of video, and at least one per second.
//   - Connectivity checks: One per 2.5 s.
//   - Uplink rate at the start: 300 kbps, which probes raise within about 0.3 s.
//
// In first_frame mode, the reports end 5 s after a client has paused; a browser's would continue.
//
// It also recovers from loss as libwebrtc does, in Chromium and Firefox. It repeats a NACK every 100 ms, or every round
// trip if it publishes, but only until a later base-layer frame is decodable, so a packet of an upper layer gets about
// one. It skips to a complete keyframe at once, and requests one after 3 s without a picture.
//
// # Scheduling delay
//
// The scheduling delay has one sample for each of these, from the time at which it is due:
//
//   - A timer or a signaling message: At its scheduled time.
//   - A sent datagram, a TCP connect or a TCP write: When it leaves the emulated uplink.
//   - A received datagram: At the end of its batch. A batch spans at most 10 ms, and less than the uplink's delay. The
//     client sees each datagram's own arrival time, so its responses leave the uplink on time.
//   - A DTLS datagram or a large roster message: Also at its own arrival time.
//
// Received datagrams are most of the samples, so a valid run can have later signaling. The progress lines show that of
// TCP connects and writes separately.
package generator
