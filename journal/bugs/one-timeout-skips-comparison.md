# one-timeout-skips-comparison

**Found by** the model tester `t-ops`, by reading.

**How it showed.** A member with an empty disk accepted a damaged copy without a warning, after one request to the third member had timed out.

**Cause.** The comparison omits a member after one failure. The starting member's own, empty database counted as the remaining one.

**Fix.** If no peer remains and an omitted one still answers a status request, the start is repeated. If none answers, the member starts as before and logs a warning, because one broken link must not keep it out.

**Cost.** One more copy after a timeout, or up to 5 s for an unreachable member.

**Test.** `TestOneTimeoutDoesNotSkipComparison`.
