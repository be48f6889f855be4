# firefox-isolated-page-never-reconnects

**Found by** the model tester `t-browser`.

**How it showed.** In Firefox, a portal with `Cross-Origin-Embedder-Policy: require-corp` never reconnected after an outage of its link.

**Cause.** A regression of firefox-reconnects-late: the browser blocked the answer to the probe, and only a successful probe permitted a WebSocket.

**Fix.** Gateways send `Cross-Origin-Resource-Policy`. Probes that fail for any other lasting reason permit a WebSocket every 2 minutes.

**Test.** `gateway_probe.test.js`, `TestIsolatedPageCanProbeGateway`.
