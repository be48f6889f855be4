# playback-blames-connection

**Found by** a model tester of the pages, in Chromium.

**How it showed.** A link that was revoked during the playback gave "Check your connection".

**Cause.** A media element does not reveal the response that failed.

**Fix.** The page requests the manifest again, and shows its refusal. Going back after 60 s still needs the link, because a tab keeps no token for longer.

**Test.** `web/test/service_faults.test.js`.
