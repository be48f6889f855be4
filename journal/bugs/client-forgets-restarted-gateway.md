# client-forgets-restarted-gateway

**Fixed.** Found by the independent promise check, in a script that kills the owner gateway five times.

**How it showed.** A cluster has two gateways, and a link names the first. The second failed and restarted, and later the first failed. The browser then tried only the first, for as long as was watched.

**Cause.** Each `joined` replaces the list of gateways, and names only those that run. 1bae2d4 accumulated them.

**Fix.** An announcement of a single gateway keeps the former list after it, in both clients. Accumulating always was not tried: after a lost zone, each of its gateways would cost a timeout.

**Second fix (client-knows-one-gateway).** A client that first joined while only one gateway ran never learned of later ones. The owner now sends `gateways` whenever its list has become longer. The list has at most six entries, so only small clusters send it. Announcing every change was rejected: each failure would cost a message to every member of the fleet.

**Test.** The last two traces of `gateway_choice.txt`, and `TestMemberLearnsOfGatewayThatStartsAfterItsJoin`.
