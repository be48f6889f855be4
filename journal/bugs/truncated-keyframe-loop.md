# truncated-keyframe-loop

**Found by** a model tester, as a regression of `7c169f3`.

**How it showed.** A publisher with a round trip of 350 ms, 5% uplink loss and keyframes of 20 mean pictures sent one keyframe. All 8 viewers, on clean links of 4.5 to 8 Mbit/s, lost layers and caused 2 to 12 further keyframes in 20 s. With `476af7e`, none did.

**Cause.** `Cursor.mustTruncateKeyframe` counted the wait for an uplink repair as the viewer's delay. The viewer dropped layers and requested another keyframe, which lost packets too.

**Fix.** The delay counts from the keyframe's latest repair. A shorter loss of layers remains open as [uplink-stall-drops-layers](uplink-stall-drops-layers.md).

**Cost.** Not measured.

**Test.** `TestWaitForUplinkRepairDoesNotTruncateKeyframe`.
