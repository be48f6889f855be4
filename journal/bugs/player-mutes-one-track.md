# player-mutes-one-track

**Found by** a model tester of the pages, in Chromium.

**How it showed.** Overlapping voices played on after a mute.

**Cause.** The controls belong to the first audio track.

**Fix.** The other tracks follow its volume.

**Test.** `web/test/service_faults.test.js`.
