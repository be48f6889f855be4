# lobby-has-no-failover

**Found by** two model testers who used the pages.

**How it showed.** A waiting student stayed disconnected after the gateway was killed.

**Cause.** Only `joined` named other gateways.

**Fix.** `waiting` names them too, and both clients use them.

**Cost.** A longer `waiting` message.

**Test.** `TestWaitInLobbyThroughAnnouncedGateway`, `web/test/rejoin.test.js`.
