# The stage's layout

**Problem.** In 1bae2d4 a shared screen got 670x377 of a 1366x650 window, a pin shrank it to a thumbnail, and a gallery page ended at 16 people.

## The screen

A 16:9 picture needs a height of 591 px to cover 70% of that window. That rules out a header, and thumbnails below it. The page has one bar of 56 px, and the 300 px beside the picture hold pinned and spotlighted people. A wider default would miss the 70%, so a button widens that column to 42%. `geometry.js` computes the rectangles, so a test without a browser checks the views for overlaps.

## 32 tiles

| Option | Reserved egress per laptop | Join message | Join to connected, best and median of 9 |
|---|---|---|---|
| Reserve and negotiate 32 slots | 6,642 kbps, computed | 25.9 kB | Not measured |
| Reserve 16, negotiate 32 | 3,922 kbps | 25.9 kB | 180, 604 ms |
| Reserve and negotiate 16, as before; replace the transport on demand | 3,922 kbps | 15.6 kB | 93, 345 ms |

The times are from Chromium on loopback, alternating, on 4 cores of a loaded 32-vCPU VM. The second option was built first, and nearly doubled every student's join for a view that few open. The third reuses the planned move. With 18 remote cameras, all tiles played 1.6 s after the click in Chromium and 2.7 s in Firefox, in one run each. A watched tile paused for 196 and 235 ms, and the viewer's own camera not at all.

A forwarder admits tiles beyond the reservation like a join. If it refuses them, the page returns to pages of 16.

## Spotlight

It is a flag of the member, so it needs no new message, and a member who leaves frees its share of the limit. A list in the settings would outlast an absence, but absent people could then fill it. The limit of 4 is what fits beside a screen.
