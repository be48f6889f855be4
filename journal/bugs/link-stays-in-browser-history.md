# link-stays-in-browser-history

**Found by** a model that read the browsers' profiles after a join.

**How it shows.** The history database of Chromium and Firefox keeps an opened `#token=` link. It admits the computer's next user until the token expires or is revoked.

**Cause.** A browser stores the visit before the page runs, and [no page can erase it](../page-integrity.md). A portal avoids it with `POST /join`.

**Options**, compared by reading.

| Option | Result |
|---|---|
| Every link works once | The released docs send links ahead, for a week and for any device |
| Bind a link to its first browser | The next user has that browser |
| A single-use ticket | A store write for each join of the storm, to gain at most 60 s, for which a closed tab keeps its token anyway |
| A token with a lifetime of 60 s | It expires during the device check, and permits no rejoin |
| **A ticket of 60 s without state, `redirect_link`** | The gateway recomputes the token and writes it into the page, as for `POST /join`, LTI and BigBlueButton. Its ID and revocation are unchanged. A link that is sent ahead stays unsafe |

**Why no fix exists for such links.** The released docs promise that the same URL admits its holder again, from any browser, without another secret. The history has that URL, so the next user's request is identical to the holder's. The browser must therefore not store it, but the server never sees a fragment, and the page runs after the visit is stored.

**Test.** In `web/test/browser_history.test.js`, the case `from a link` is expected to fail, and the posted form and the redirect link pass.
