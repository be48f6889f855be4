# client-forgets-restarted-gateway

**Fixed for clients that have known the gateway.** Found by the independent promise check, in a script that kills the owner gateway five times.

**How it showed.** A cluster has two gateways, and a link names the first. The second failed and restarted, and later the first failed. The browser then tried only the first, for as long as was watched.

**Cause.** Each `joined` replaces the list of gateways, and names only those that run. 1bae2d4 accumulated them.

**Fix.** An announcement of a single gateway keeps the former list after it, in both clients. Accumulating always was not tried: after a lost zone, each of its gateways would cost a timeout.

**Limit.** No message announces a gateway that starts later. A client that first joins while only one runs knows that one and its link's.

**Test.** The last trace of `gateway_choice.txt`.
