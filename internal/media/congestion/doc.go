// Package congestion estimates the capacity of one transport's path from transport-wide feedback,
// and paces what the transport sends. It has no I/O and does not allocate after construction.
// All sizes and rates are at the IP level.
//
// A sender serves a transport in four steps:
//
//  1. It sends media while SendBudget is positive, and audio regardless of it. Packets that leave
//     together get the same time in OnPacketSent; their spacing on arrival measures the capacity.
//  2. It appends TakeProbeBytes bytes of padding or duplicate RTX packets to the same burst.
//  3. If media remains, it serves the transport again at NextSendTime.
//  4. After OnFeedback, and at least every UpdateInterval, it allocates layers within Limits and
//     reports the result with SetRates.
//
// # Estimate
//
// The packets of a picture leave together, so their spacing on arrival is the bottleneck's serialization time. That
// measures the capacity even when the media uses little of it. A sample counts by its length, because jitter affects
// only its two ends. Delay or random loss alone does not lower the estimate.
//
// Layers are added only within the capacity bound: the lowest upper bound that the loaded link has shown. Faster bursts
// can be jitter or a token bucket's saved tokens. So after an overload, and for a small rise, the link must deliver
// more bytes than the bound allows. A trial of padding supplies them.
//
// A rule of the controller must improve one of the figures of docs/bandwidth.md by two standard errors and worsen none,
// unless a promise check in another scenario needs it.
//
// # Time budget of a downshift
//
// A picture has 400 ms, which it spends at the forwarder and in the link's queue. Feedback shows that queue as it was a
// round trip and one queueing delay ago. The forwarder therefore projects it to the present, from the packets in
// flight, the capacity, and the delay at which the link has dropped packets.
//
// T and P are the round trips of the viewer and of the publisher. Q is the link's queue as a time at the new rate, and
// a is the share of that rate that audio uses: at most 23% where a tile fits. The steps take at most:
//
//   - Feedback stops the pacer: T + 200 ms: two feedback intervals and two packets.
//   - The queue drains to 270 ms: Q / (1 − a) − 270 ms, and at least one feedback interval.
//   - A keyframe reaches the forwarder: P + 530 ms: the interval between requests and one picture.
//   - The keyframes of all tiles reach the viewer: T / 2 + 170 ms, at 6 mean pictures each.
//
// The sum is 1.5 T + P + Q / (1 − a) + 630 ms. With P = 30 ms on the narrowest link, it is within 2 s for a queue of up
// to 890 ms at T = 120 ms, and up to 680 ms at T = 300 ms. It assumes an estimate within 6%, a request that reaches the
// publisher, and no loss that needs a second repair.
//
// No sender can fit the layers within 2 s in these cases. The checker excuses only the token bucket's hidden time:
//
//   - min(R × T, B) / r + T / 2 exceeds 2 s, for old layers of rate R, a new capacity r, a round trip T and a queue of
//     B bytes: No sender learns of the fall before T. By then the link has accepted min(R × T, B) bytes, and every
//     picture of a fitting layer waits behind them. An example is 2,050 kbps falling to 300 kbps, at 300 ms and 70 kB.
//   - A token bucket's first delay is below the 250 µs resolution of feedback, or below the link's jitter: The feedback
//     equals that of an unchanged link. The 2 s can count only from the first delay or drop that feedback can show.
//   - A tile needs a keyframe, and the publisher's own link is down or too narrow to carry a request and a base-layer
//     keyframe in time: Layers switch only at keyframes, and a paused tile does not fit. A suspension needs no
//     keyframe.
//   - The link loses every attempt of a needed request or packet until the deadline: Nothing else can deliver it.
//
// # Limits
//
// Besides those of docs/bandwidth.md:
//
//   - A token bucket hides a small excess until it is empty, without bound if the excess is a few kbps.
//   - With a round trip of 500 ms to the viewer and its publishers, 30 ms of jitter and a queue of 500 ms, 1 in 13
//     drops to below 900 kbps takes 2 to 3 s.
//   - Under heavy jitter, layers that exceed the link by up to 2% stay for over 2 s after about 1 drop in 1,000.
//   - Beside a TCP download the viewer shares the download's queue and loss, and freezes at times. If a fast link
//     collapses meanwhile, about 1 downshift in 80 is late. On a link of about 1 Mbps with a queue of 300 ms, 1 start
//     of a download in 25 is.
//   - On a link within about 15% of a layer's rate, the layer can change 7 times a minute. If a fall of the estimate
//     leaves a backlog of over 270 ms, the downshift freezes the tile for up to 0.5 s.
//   - Jitter can lower the estimate falsely. At 40 ms on a link that is 84% full, that suspends the last tile of about
//     1 viewer in 150, soon after its join.
//   - Large keyframes cost resolution. At 12 mean pictures, a viewer needs about 810 kbps for layer 1 and 1,830 kbps
//     for layer 2. A keyframe of about twice its source's mean that arrives too slowly to be measured, or one whose
//     base layer alone needs 500 ms, still freezes a viewer on a nearly full link for about 0.2 s.
//   - There is no forward error correction: at the same bytes it leaves more freezes (journal/repair-schemes.md) than
//     copies. A link with no room for copies has only NACK, which is too late above a round trip of about 530 ms. At 3%
//     loss on so distant an uplink, a Go client sends two copies, or gives up layers for one, and its viewers are
//     frozen for 2% of the time. A browser sends no copies. Each late repair therefore costs such a publisher one layer
//     for a minute, if it receives media, which shows its round trip.
//   - Fewer than 4 viewers behind one bottleneck are usually not coordinated, and their rates can differ by a layer.
//     After a short download on a narrow link, that backoff delays the upshift by several seconds.
//   - In a group of a few large meetings, layers reverse up to about 10 times a minute, and the link is about 78% used.
//   - If a shared link falls by over 20% per second and below its viewers' base layers, some downshifts take up to 3 s.
//     On a slower decline, 2 to 8% of the runs briefly suspend a few tiles that fit.
//   - A group has one share. Several bottlenecks with different queues in one network need separate names in the table.
package congestion
