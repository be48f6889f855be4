# reload-strands-waiting-student

**Found by** the model tester `tester-lessons`.

**How it showed.** After the loss of the link's gateway, a reload in the lobby tried only that gateway.

**Cause.** `suspend()` returned nothing before the first `joined`.

**Fix.** It also returns an unanswered join, with its session ID and the gateway URLs.

**Cost.** Not measured.

**Test.** `web/test/rejoin.test.js`.
