# repair-share-at-stalling-forwarder

**Found by** the model tester `forwarder`.

**How it showed.** While a loaded forwarder was paused for up to 250 ms at a time, repairs were 40% of the bytes on clean uplinks, which broke check 6.

**Cause.** They were copies. A stall overflowed the forwarder's socket and made the requests for those packets late. Both ends took that for a lossy, distant path, and sent every packet twice for 30 s, which nearly doubled the input of the stalling forwarder.

**Fix.** The late repair of a packet that was sent before overdue feedback starts no copies.

Real processes on 4 shared vCPUs, one run each: 80 publishers at a round trip of 110 ms, and eight pauses of 250 ms in 30 s. A build with a socket buffer of 512 kB stood for a larger load. The bench marked each run as invalid.

| Version | Repairs on uplinks | On downlinks |
|---|---|---|
| Before | 40.2% | 27.1% |
| The rule on uplinks only | 6.8% | 26.7% |
| The rule in both directions | 7.5% | 2.6% |

The pauses cover 6.7% of the time, so the rest is about what retransmitting the dropped packets takes. That still exceeded check 6's 1%, which does not count the forwarder's socket as a part of the link.

It also [makes fewer downshifts late](late-downshifts-regressed.md).

**Failed attempts.** The first simulations had too few publishers to fill the socket, and with a round trip of 20 ms these pauses started no copies.

**Cost.** A distant lossy link starts its copies one late repair later after a gap in its feedback.

**Test.** `TestStalledForwarderStartsNoProtection`.

## The socket's size

**Fixed.** The forwarder asked for 4 MB per socket, although `deploy/sysctl.conf` permits 16 MB. It now asks for 16 MB. Simulated with 160 publishers on one loop and stalls of 250 ms, on seeds 7900001 and 7900002, repairs on uplinks fell from 4.4% and 3.7% to 0. Real processes were not measured.

**Cost.** A full socket holds four times as much kernel memory. A host without that sysctl setting keeps its smaller buffer, and a loop that receives more than the buffer during one stall still loses packets.

**Test.** `TestStallsOfForwarderCauseNoRepairsOnCleanUplinks`.
