# reload-after-gateway-loss

**Found by** two model testers who used the pages.

**How it showed.** A reload showed the browser's error page once the link's gateway was gone.

**Cause.** The page and the list of other gateways came only from that gateway.

**Fix.** A service worker serves the last copy of the page if the gateway fails or takes 3 s, and the suspended session has the gateways. A first visit still needs the link's gateway.

**Cost.** Each navigation passes through the worker. Not measured.

**Test.** `web/test/page_state.test.js`.
