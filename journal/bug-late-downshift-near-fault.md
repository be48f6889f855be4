# late-downshift-near-fault

**Found by** a model that read the journal.

**How it showed.** A downshift takes up to 4 s near a kill or an address change.

**Cause.** In two traced cases the forwarder was killed 0.7 to 0.8 s after the drop, so the failover's time was added. In the one of 4 s, the address also changed before the failover, and the client needed 1.6 s to notice its dead WebSocket.

**Fix.** **Open.** None was tried.

**Test.** `TestLayersFitDifficultLinksInTime/collapse-near-kill-and-address-change`, expected to fail.
