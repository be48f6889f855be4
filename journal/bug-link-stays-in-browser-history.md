# link-stays-in-browser-history

**Found by** a model that read the browsers' profiles after a join.

**How it shows.** The history database of Chromium and Firefox keeps an opened `#token=` link. It admits the computer's next user until the token expires or is revoked.

**Cause.** A browser stores the visit before the page runs, and [no page can erase it](page-integrity.md). A portal avoids it with `POST /join`.

**Test.** In `web/test/browser_history.test.js`, the case `from a link` is expected to fail, and the posted form passes.
