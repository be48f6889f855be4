# playback-never-recovers

**Found by** the model tester `clients-9`.

**How it showed.** After a gateway's restart, or 3 s of S3 errors, the player showed an error and stopped, or continued with sound only.

**Cause.** A media element never repeats the request that has made it fail, and the player only explained the failure.

**Fix.** The player reloads each failed element at its position, after 1 s and then up to 16 s, unless the gateway refuses the link.

**Cost.** While only a picture has failed, the sound continues without it. Captions that fail at the start still need a reload of the page, which says so.

**Test.** "the player resumes every track at its position after an outage of the storage" in `web/test/service_faults.test.js`.
