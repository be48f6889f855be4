# unsubscribed-tile-counts-as-freeze

**Found by** a model, in the traces of [overload-freezes](overload-freezes.md).

**How it showed.** Check 9 blamed a loaded forwarder for a tile that the client had not requested, in seeds 4100375 and 4200017 of `random-overload`.

**Cause.** A client that learns of a new camera before the change of speaker drops a tile for 0.2 to 0.5 s. The checker accepted that cause only if no forwarder was loaded.

**Fix.** It holds at any load if the freeze starts before the client requests the tile again, and the forwarder skips no later keyframe. As before, no picture may be late when the client drops the tile, and the freeze must end within 2 s of a scheduled change. Each of the two recorded histories loses one violation. The other 30 of seed 4200017 remain.

**Cost.** None for the product.

**Second case.** In seed 9300281 on `1744f93`, the previous speaker's client learned of a new camera before the speaker change, and showed its main tile's source as a thumbnail for 187 ms. Every picture was rendered, but check 9 reported a freeze of 200 ms, because `dropsTileAtChange` excuses only unsubscribed tiles. Check 9 now accepts a main-tile freeze in which the source's pictures have no gap, if it ends within 2 s of a scheduled change. The seed passes. The freeze still counts for smoothness and in the population figures.

**Test.** `TestUnsubscribedTileIsExplainedOnLoadedForwarder`, with six similar freezes that must still count. `TestMainTileThatRendersAsThumbnailLosesNoBaseLayer`, with three.
