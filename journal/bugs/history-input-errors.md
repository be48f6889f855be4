# Two inputs of the history got wrong errors

**Found by** the model testers `history` and `operator`.

**How it showed.** On PostgreSQL, a `page_token` with NUL got the retryable 503. A URL in `history.database_url_file` was printed with its password.

**Cause.** Neither was validated before its use.

**Fix.** The token gets 400, and the cluster file an error without the value.

**Cost.** None.

**Test.** `TestPageTokenWithNULIsInvalid`, `TestParseNamesCauseOfError`.
