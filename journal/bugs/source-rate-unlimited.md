# source-rate-unlimited

**Found by** the model tester `media`.

**How it showed.** A microphone reached each listener at 7,970 kbps, and a camera was relayed at 20,922 kbps. Both froze another meeting.

**Cause.** Only the viewers' video allocation read the policer.

**Fix.** Relays carry only the permitted layers. A microphone loses its packets above 200 kbps at its own forwarder. At the video limit of 3,000 kbps, 200 listeners would still take 600 Mbit/s. The scripts now show 162 and 613 kbps.

**Cost.** Opus above 160 kbps loses packets. A source may still be 4 s ahead of its limit, which gave another meeting a gap of 275 ms at an egress limit of 30 Mbit/s.

**Test.** `TestLimitMicrophoneRate`, `TestLimitRelayedRate`.
