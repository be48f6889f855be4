# suspension-never-ends

**Found by** the model tester `forwarder`.

**How it showed.** After 4 s of heavy congestion while nobody spoke, 11 to 23 of 60 viewers got no packet for 60 s on an idle link. Video returned when the teacher spoke.

**Cause.** The last report had a standing queue, which forbade probes. Only feedback updates that delay, and nothing was in flight. A second cause appeared once probes flowed: the loss score fell only with received packets, so it blocked the capacity bound's trial for up to 20 s.

**Fix.** A transport with unmet demand that has sent nothing for 500 ms sends the smallest probe, whatever else withholds probes. One second without loss clears the loss score.

**Failed attempt.** The probe alone. In 324 closed-loop cases, it ended every suspension, but after up to 20 s. With both changes the longest takes 3.1 s, and the 2 s of an upshift are still missed after the heaviest congestion.

**Cost.** At most about 16 kbps for a viewer without any media.

**Test.** `TestSuspendedTileReturnsAfterAnyCongestion`.
