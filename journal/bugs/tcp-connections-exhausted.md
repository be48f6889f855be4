# tcp-connections-exhausted

**Found by** the model tester `media`.

**How it showed.** One viewer held all 8,000 ICE-TCP connections, and a member of another meeting could not connect.

**Cause.** A session remembers four addresses, but the connections of the others stayed open.

**Fix.** The loop closes a connection when its session drops the address or ends. One IP address may also hold only 1,000 connections that no loop has answered.

**Cost.** A client keeps at most four TCP connections per transport.

**Test.** `TestCloseBridgedConnectionsThatSessionDoesNotUse`, `TestCloseClientEndsAuthenticatedConnection`, `TestLimitUnauthenticatedConnectionsOfOneAddress`.
