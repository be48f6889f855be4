# trusted-types-stop-path-polls

**Found by** the model tester `clients-7`.

**How it showed.** In a portal with `require-trusted-types-for 'script'`, a hidden tab had no video 30 s after its direct path failed, although TURN worked.

**Cause.** The fix of [hidden-tab-turn-freeze](hidden-tab-turn-freeze.md) assumed that a policy blocks a worker asynchronously. Trusted Types make its constructor throw, and that preceded each poll.

**Fix.** `PollTimer` catches the error, does not try again, and keeps the page's own timer.

**Cost.** Such a tab notices failures up to 2 s later, as with a blocked worker.

**Test.** `web/test/poll_timer.test.js`.
