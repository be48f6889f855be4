# hidden-tab-keeps-dead-path

**Found by** reading, and confirmed in Chromium with a firewall that dropped the forwarders' packets.

**How it showed.** A hidden tab without sound reported the silence after 5 s and opened a new connection after 23 s. A visible one took 1.4 s and 6 s.

**Cause.** `PathMonitor` counted polls as 250 ms, and such a tab gets one per second.

**Fix.** In a hidden page a poll counts its real length, up to 1 s, and ends at its first action. The same run now takes 3 s and 8 s. The first two silent polls still count once each: sparse traffic looks continuous to long polls, and one gap would restart ICE.

**Cost.** None.

**Test.** `web/test/path_monitor.test.js`.
