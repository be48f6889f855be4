# slow-body-gets-final-error

**Found by** the model tester `tester-clients`.

**How it showed.** A valid import of 916 KB at 600 kbps got the final status 400.

**Cause.** The server's read timeout of 10 s covered the body, and every read error counted as invalid input.

**Fix.** An authorized request has 45 s for its body, and a timeout is 503.

**Test.** `TestBodyThatArrivesTooSlowlyCanBeRetried`.
