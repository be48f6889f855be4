# hidden-tab-expires

**Found by** the model tester `tester-clients`.

**How it showed.** A hidden tab noticed a silent gateway after 20 s, so its member expired.

**Cause.** The timeout counted timer ticks as 100 ms, and a hidden tab gets one per second.

**Fix.** In a hidden page a tick counts its real length, up to 1 s. The media path monitor had the same mistake (hidden-tab-keeps-dead-path.md).

**Cost.** None.

**Test.** `web/test/connection.test.js`.
