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

The pauses cover 6.7% of the time, so the rest is about what retransmitting the dropped packets takes. It still exceeds check 6's 1%, which does not count the forwarder's socket as a part of the link.

It also [makes fewer downshifts late](late-downshifts-regressed.md).

**Failed attempts.** The simulator's stalls lose no packets, and with a round trip of 20 ms these pauses started no copies.

**Cost.** A distant lossy link starts its copies one late repair later after a gap in its feedback.

**Test.** `TestStalledForwarderStartsNoProtection`.
