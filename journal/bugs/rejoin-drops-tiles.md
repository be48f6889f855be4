# rejoin-drops-tiles

**Found by** the model tester `clients`.

**How it showed.** A replaced session had audio and no video.

**Cause.** Its media connection started without tiles.

**Fix.** The session keeps the last `setTiles` argument.

**Cost.** None.

**Test.** `web/test/rejoin.test.js`.
