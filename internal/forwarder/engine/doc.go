// Package engine is the forwarder's data plane: one event loop per core.
//
// A Loop owns a UDP socket, the client transports on it, and its own copy of
// each packet log that those clients watch. Loops share no media state. A source
// reaches another loop through the relay protocol, in memory within a process
// and encrypted between forwarders. The exported methods of a Loop are safe from
// any goroutine: they queue work that the loop runs, in order, between two sends.
//
// # Keyframes and relays
//
// Keyframe requests are merged per source across all loops and forwarders. Downshifts and viewers without a picture get
// one at most every 500 ms. Upshifts and viewers' own requests get one at most every 950 ms, and wait up to 1.5 s to
// keep the mean spacing of all keyframes at 1.1 s. A newcomer waits for those for up to 1.25 s, and then starts at
// layer 1 until its link is measured. Slow keyframes are spaced further. A viewer's request that crossed a
// keyframe on its way is ignored. A reconfigured Chromium encoder starts with a keyframe of its base layer alone; an
// upshift then waits only 300 ms.
//
// A loop subscribes to the streams that it lacks, with the number of layers that its viewers request. A meeting's first
// loop is its only contact with other forwarders, so each layer crosses the network once per forwarder. Subscriptions
// are repeated every 250 ms and expire after 1.5 s. Packets are relayed on arrival and repaired by NACK. Messages for
// one meeting and forwarder share datagrams of up to 1,450 bytes at the IP level. Between forwarders they are encrypted
// with AES-128-GCM, under a key per direction and pair of incarnations, and accepted only from members of the
// assignment. Audio is relayed only while it is among the four loudest sources.
//
// # Audio repair
//
// Browsers have no RTX for audio, so a repair has the first transmission's SRTP index. It is a copy of every byte,
// because other bytes under the same AES-GCM nonce would reveal the authentication key. For the same reason the answer
// refuses the transport-wide sequence number on a microphone.
//
// # Screens
//
// A change of a screen's content is one picture of 100 kB or more, and so is a keyframe. The base layer of a screen
// therefore has its own rules, in screen.go.
//
// # Simulcast and K-SVC
//
// A camera may send up to three VP9 encodings instead of SVC. The publisher's loop repairs each by itself and merges
// them into one log (internal/media/simulcast). A keyframe waits up to 200 ms for those of the other encodings, or up
// to 500 ms for a repair of the smallest, so that all layers change at one point. One that is older than a forwarded
// picture is replaced by a new one. A viewer gets only its own layer, and a relay also the lower ones. If an encoding
// stops, its viewers wait for a keyframe.
//
// In K-SVC (L3T1_KEY, L3T3_KEY), layers refer to each other only in keyframes. The forwarder recognizes it by the
// descriptor's Z bit, and between keyframes sends a viewer only its own layer. If that layer stops, its viewers wait
// for a keyframe, which is requested at once if a scalability structure announces the change, and otherwise after 300
// ms.
//
// # Shedding
//
// Layers are given up in this order, by a few meetings at a time, which take turns: enhancement layers above 1.5 times
// their tile's nominal rate, layer 2, layer 1, and base layers above 1.5 times that rate. A loop whose demand exceeds
// its supply by 10% asks for meetings to move. Base layers alone cost about 56% of the CPU time of full quality for a
// speaker with four thumbnails.
//
// No source is forwarded or relayed above 3,000 kbps. A publisher that is 250 ms ahead of that rate gets a REMB message
// with a limit of 2,400 kbps. At 1 s ahead, a camera's viewers switch to a layer within the rate. At 4 s ahead, the
// layers above the rate stop at once, until they fit again.
//
// # Limits per session
//
//   - RTCP: 100,000 reported or requested sequence numbers per second. Each packet counts as 16 more. Dropped.
//   - RTP of one source or encoding: 10,000 packets per second. A skipped sequence number counts as a tenth. Dropped.
//   - Microphone: 200 kbps at the IP level, which fits Opus at 160 kbps. Dropped without a repair.
//   - ICE-TCP connections: 4 per transport, of 8,000 per forwarder. The oldest unused one is closed.
//   - ICE-TCP connections without valid credentials: 1,000 per IP address, for 5 s each. Refused.
//
// Each rate allows a burst of 1 s, and a microphone's up to 4 s for the backlog of a stall.
// rejected_datagrams_total and tcp_rejections_total count the dropped packets and refused connections.
//
// # Planned moves
//
//   - When the transport is admitted, or a new connection has connected, the old forwarder requests a keyframe for each
//     tile, unless its publisher is moving and will send one. The successor subscribes to the sources, and sends
//     nothing.
//   - Each tile stops before its next keyframe.
//   - At the main tile's keyframe, 150 ms after its publisher has switched, or after 1.2 s, the old forwarder stops
//     everything and reports the last position of each source.
//   - The gateway passes the positions on, and sends adopt. The successor starts each tile at its first keyframe after
//     that position. The old forwarder receives the uplink until the client has switched.
//
// A publisher may answer the old forwarder's NACKs on its new path. The successor therefore starts video at the first
// packet that is no retransmission, and audio at the second of two consecutive packets that arrive at least half a
// frame apart. The old forwarder requests no audio after its report. While the assignment still has that forwarder,
// audio also starts no sooner than a round trip after the report or, without one, 500 ms and a round trip after the
// client has switched.
//
// So no packet is sent twice, and the link never carries both transports. A publisher who is in somebody's main tile
// moves first, without waiting for a keyframe. It does wait if its round trip and that of its own main tile's publisher
// exceed 150 ms together, unless its event loop is late. If the old forwarder reports nothing for 1.5 s, the gateway
// releases it, and the successor starts at the next keyframes.
//
// # No nonce repeats after an adoption
//
// A successor adopts a client's transport: it continues with the SRTP keys of the first DTLS handshake, under the next
// transport ID. Several forwarders then hold one key, and a replaced one may resume at any time. AES-GCM is broken if a
// key encrypts two different packets with one nonce.
//
// The nonce of an SRTP or SRTCP packet is a salt XOR its SSRC and index (RFC 7714). SRTP, SRTCP and the two directions
// have separate keys. So it suffices that no (SSRC, index) repeats in one of those four. The argument uses no lease,
// clock or counter of another process.
//
//  1. A forwarder's session uses an index once per SSRC. Its counters only increase, and it installs keys once. The
//     31-bit SRTCP index lasts 8 months at 100 packets per second, and the transport ends with it. An audio repair
//     repeats its packet byte for byte (installKeys, sendAudioRepair).
//  2. Sessions with different transport IDs share no SSRC. The upper 16 bits of each SSRC are 0 in the session that
//     made the handshake, and the transport ID, at least 1, in an adopted one. That includes RTX, probes and the sender
//     of RTCP. IDs never wrap (getSSRCBase, sealRTCP, validateAdmit).
//  3. An adopted session encrypts nothing until the client has checked it. It installs the keys at the first STUN
//     request that is signed with its own random password. A session that is created again gets a new password
//     (handleBindingRequest, startSession).
//  4. A client checks at most one session per transport ID. It learns the password from adopt, which it accepts only
//     for the ID after the highest that it has used (applyAdopt in both clients).
//  5. The uplink has one sender. A browser keeps its SRTP state. The Go client closes the old transport and then moves
//     its indexes to the new one (completeAdoption in client).
//
// By steps 3 and 4, at most one session per transport ID ever encrypts, and by steps 1 and 2 those sessions share no
// nonce.
//
// One owner gateway announces each transport ID once, so step 4 matters only if a deposed owner and the new one both
// start an adoption. A client that ignores it then weakens only its own keys. A new owner gets the keys again from the
// forwarders, and needs no counter from the old one. If the owner and the forwarder fail together, the keys are lost,
// and the client opens a new connection.
package engine
