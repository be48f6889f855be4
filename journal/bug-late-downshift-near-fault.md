# late-downshift-near-fault

**Found by** a model that read the journal.

**How it showed.** A downshift takes up to 4 s near a kill or an address change.

**Cause.** In two traced cases the forwarder was killed 0.7 to 0.8 s after the drop, so the failover's time was added. In the one of 4 s, the address also changed before the failover, and the client needed 1.6 s to notice its dead WebSocket.

**Fix.** **Open.** The fixes of the estimator shorten the downshift around a kill: `random-links-kills.yaml` had 18 late ones in 16 seeds before, and 8 after. It has 27 of 22,235 in 48 unused seeds, which is the rate of earlier sweeps. The test's case, with address changes, has 73 of 1,280, against 65.

**Failed attempt.** A client whose media is silent replaced its WebSocket 1 s sooner. That left 33 of 41 late downshifts and the same maximum, because the resume and the new transport take another second. It was not kept.

**Address changes.** Two causes are fixed. The sender report that announces the change was lost in the overflow, and the next came 2 s later, so no suspension reached the client. It is now repeated (`TestAnnouncementOfAddressChangeIsRepeated`). A change also made a standing queue the new base delay (`TestAddressChangeDoesNotHideQueueOfDownload`). As a cost, a download's share can outlast a real change of the link by 4 s.

**Kills.** In 6 of 9 traced cases the kill came before or just after the downshift's end, and the failover added its time. In 3 the new transport started from the estimate before the drop.

**Test.** `TestLayersFitDifficultLinksInTime/collapse-near-kill-and-address-change`, expected to fail on one of 200 seeds. No test bounds the rate, so CI would not notice a rise.
