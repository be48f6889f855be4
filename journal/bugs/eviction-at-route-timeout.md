# eviction-at-route-timeout

**Found by** the model tester `record`.

**How it showed.** A resume got `joined` and then `outcome_unknown`. The next offer got the final error `invalid_request`.

**Cause.** The relay's timeout ignored that the owner's first message had reached the client, and left the connection open without an owner.

**Fix.** Such a connection is closed with a request to reconnect, as at the end of the stream.

**Cost.** One more resume for that client.

**Test.** `TestTimeoutAfterOwnersFirstMessageClosesConnection`.
