# webhook-dead-connection

**Found by** the model tester `connectors`.

**How it showed.** After a firewall dropped one HTTP/2 connection, nothing was delivered for 942 s.

**Cause.** A timeout resets only the stream, and the retry used the same connection.

**Fix.** A request that fails without an answer discards the connections.

**Test.** `TestRetryUsesNewConnection`.
