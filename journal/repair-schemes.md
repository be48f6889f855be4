# Copies, FEC or faster NACK handling

## Problem

Proactive RTX copies were chosen without a comparison. They double a viewer's bytes, and forward error correction promises the same gain for less.

## Method

[The prototype](repair-schemes.patch) applies to `0a50c9e`. It adds XOR parity to the real forwarder in both formats, and a script that measures real browsers behind the test relay. A block has about 15 packets or 90 ms, and its parity packets are interleaved, so that n of them repair a burst of n. NACK stays on in every scheme. Faster NACK handling repairs every layer from transport-wide feedback, and sends each repair twice, 20 to 40 ms apart.

The source is Chromium's fake camera at 720p and 1,200 kbps. Loss applies in both directions. Each row is one run of 90 s on 8 cores of a shared 32-vCPU AMD EPYC VM, with Chromium 156 and Firefox ESR. The camera gave 24 instead of 30 pictures per second in the runs of copies and of FlexFEC with 2 packets. Freezes are the browsers' `totalFreezesDuration`.

## Results

Seconds frozen in 90 s, Chromium / Firefox. Bytes and packets are relative to the source's, on the first link.

| Scheme | 600 ms, 0.5% | 300 ms, 2% in bursts of 2 | 150 ms, 4% in bursts of 4 | Bytes | Packets |
|---|---|---|---|---|---|
| NACK only | 32.9 / 33.1 | 35.8 / 28.5 | 19.3 / 16.5 | 1.01 | 1.02 |
| Faster NACK handling | 31.5 / 35.2 | 36.5 / 30.3 | 22.1 / 16.2 | 1.03 | 1.04 |
| FlexFEC, 2 per 15 | 1.9 | 16.2 | 18.7 | 1.15 | 1.13 |
| FlexFEC, 5 per 15 | 0.7 | 7.6 | 17.5 | 1.36 | 1.30 |
| ULPFEC, 5 per 15 | 0 / 1.9 | 5.8 / 5.6 | 8.4 / 8.5 | 1.36 | 1.30 |
| FlexFEC, 15 per 15 | 0 | 3.4 | 4.8 | 2.08 | 1.86 |
| ULPFEC, 15 per 15 | 0 / 0 | 3.5 / 3.2 | 5.6 / 1.7 | 2.07 | 1.87 |
| Copies | 0 / 0 | 1.6 / 1.1 | 0.3 / 0.6 | 2.01 | 2.02 |

- Both browsers decode ULPFEC with VP9 SVC, and Chromium also FlexFEC-03. Firefox does not offer FlexFEC.
- Both request a packet at once even if parity then recovers it, so FEC saves no retransmission.
- Faster NACK handling gains nothing. One round trip is already a freeze, and the forwarder answers at its next service.
- Parity leaves right after its block, so one burst often takes a block's end and its parity. A copy leaves 60 ms later. Delaying the parity as well would put the block's first picture 150 ms late, which is a freeze.

## CPU

The XOR and the headers cost 70 ns per media packet of 900 bytes (`BenchmarkParityPerMediaPacket` in the prototype). The rest is sending. These figures are computed from the measured packet counts and the [measured costs](../docs/simulator.md#the-cpu-model) of 1.7 µs per datagram and 3.6 µs per message, for a viewer of 180 packets per second who costs 0.61 ms per second.

| Scheme | Added CPU time per second |
|---|---|
| Copies, which share the media's messages | 0.31 ms |
| Parity, 5 per 15, one message per block | 0.14 ms |
| Parity, 15 per 15 | 0.32 ms |

A clean link pays nothing for copies: 0% of its packets were repeated in the runs below. ULPFEC would cost every session something, because it must be negotiated, and it needs RED and a second mapping of sequence numbers.

## Choice

Copies stay. They have the fewest freezes on every link, in both browsers, and need no negotiation or decoder. They use only bandwidth and CPU time that are spare.

Parity wins in one case: sparse loss on a long path, where 15% more bytes remove 94% of the freezes. It would help a satellite link without room for copies. That does not pay for an encoder, a decoder in the Go client and two formats, so it is a patch and not a switch.

## Against the released version

`lossy_link.test.js` with `GALEMEET_TEST_ROUNDS=3` and `GALEMEET_TEST_BINARY`, alternately, on the same cores. The test fails on `cbde377` in all three runs and passes on the current code.

| Seconds frozen in 45 s | `cbde377` | Current |
|---|---|---|
| 600 ms, no loss | 0, 0, 0 | 0, 0, 0 |
| 600 ms, 0.5% loss | 13.5, 19.0, 15.2 | 0, 0, 0 |
| 150 ms, 4% in bursts of 4 | 12.1, 14.1, 18.7 | 0, 0.2, 0.5 |

## Round trips of 1 s

`TestNoTimeoutExpiresAtOneSecondRoundTrip` runs a class in the simulator in which every link has that round trip: undisturbed, with a kill, and with two drains. No client opens a second WebSocket, repeats a request or replaces a working transport. The join takes 4.2 s and the first picture 7.2 s, which is over the 5 s of a smooth session. A kill freezes for up to 1.9 s and a planned move for 1.6 s.

The first run reported 22 freezes in check 9. All were pictures in flight at the kill: the window before a fault lacked the propagation delay.
