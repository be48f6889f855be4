# late-downshift-near-fault

**Found by** a model that read the journal.

**How it showed.** A downshift takes up to 4 s near a kill or an address change.

**Cause.** In two traced cases the forwarder was killed 0.7 to 0.8 s after the drop, so the failover's time was added. In the one of 4 s, the address also changed before the failover, and the client needed 1.6 s to notice its dead WebSocket.

**Fix.** **Open.** The fixes of the estimator shorten the downshift around a kill: `random-links-kills.yaml` had 18 late ones in 16 seeds before, and 8 after. It has 27 of 22,235 in 48 unused seeds, which is the rate of earlier sweeps. The test's case, with address changes, has 73 of 1,280, against 65.

**Failed attempt.** A client whose media is silent replaced its WebSocket 1 s sooner. That left 33 of 41 late downshifts and the same maximum, because the resume and the new transport take another second. It was not kept.

**Address changes.** Two causes are fixed. The sender report that announces the change was lost in the overflow, and the next came 2 s later, so no suspension reached the client. It is now repeated (`TestAnnouncementOfAddressChangeIsRepeated`). A change also made a standing queue the new base delay (`TestAddressChangeDoesNotHideQueueOfDownload`). As a cost, a download's share can outlast a real change of the link by 4 s.

**Kills.** In 6 of 9 traced cases the kill came before or just after the downshift's end, and the failover added its time. In 3 the new transport started from the estimate before the drop.

**Stale estimate.** For up to 600 ms after a failover, a transport now adds no enhancement layer until feedback has measured the capacity. With the links of `random-links-kills.yaml` and all drops in the 2 s before a kill, 100 seeds had 116 late downshifts of 17,679, against 143. For drops in the last 0.5 s, it was 36 against 58. In 12 seeds of the whole scenario, it was 7 against 10. Of 39 random overloads with a kill, the same 12 failed. As a cost, a tile whose keyframe precedes that feedback starts at the base layer and needs a second keyframe. It was not run on real processes. The test is `TestRehomedViewerGetsEnhancementLayersAfterTheFirstCapacitySample`.

**Cost on real processes.** The model tester `t4-media` found that cost to be the normal case: 20 of 20 re-homed viewers rendered layer 0 for about 0.95 s, against none before, and each publisher sent two keyframes instead of one. The rule was kept, as a lower layer in exchange for timely downshifts.

**Also tried.** A cap of 1,000 kbps on the initial estimate after a failover gave 7 instead of 8 late downshifts in seeds 91000 to 91039 of `random-links-kills.yaml`. In 40 seeds of the case above it gave 47 instead of 57, and the fix 49. It was not kept.

**What remains.** Two thirds of the late ones begin over 0.5 s before the kill, so the failover adds its time. A new transport also takes the queue that its predecessor has left for the path's base delay. In seed 9200041 on `7be9ebe`, it took 570 ms of queue for that on a link of 293 kbps, and pictures were still late when the link recovered after 4.6 s. The report shows such a downshift as "never". Giving it the predecessor's round trip was not tried.

**Test.** `TestLayersFitDifficultLinksInTime/collapse-near-kill-and-address-change`, expected to fail on one of 200 seeds. No test bounds the rate, so CI would not notice a rise.

**State at 3360fe69.** A failover adds its time to an unfinished downshift, and a transport that starts from a stale estimate repeats the collapse. That can take 4 s, and longer if the address changes too or the dead forwarder has left a queue of 1 s on a very narrow link. An address change or a gateway's loss alone can also make it late. Simulated on 24 seeds from 8840001, `TestLayersFitDifficultLinksInTime` has 31 of 960 downshifts.

**The predecessor's round trip** was then tried: a new transport took the excess of its first sample for a queue. On 40 paired unused seeds with a kill, address changes and a queue of 60 kB, that left 110 of 112 late downshifts. With a queue of 500 ms it changed no run, because that drains during the failover. It was not kept.
