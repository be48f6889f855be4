# beacon-tries-one-gateway

**Found by** a model, by reading.

**How it showed.** A Firefox page that navigated away while its gateway was down kept its sources on until its member expired.

**Cause.** The final beacon went to one gateway, and an unloading page cannot retry.

**Fix.** It goes to up to three. The owner applies the repeated change once.

**Cost.** Two more requests when such a page unloads.

**Test.** `web/test/service_faults.test.js`.
