# firefox-false-address-change

**Found by** the model tester `clients-8`.

**How it showed.** From a round trip of 40 ms, Firefox replaced its working WebSocket after nearly every join, drain and failover. At 600 ms a drain froze it for 0.6 to 1.3 s.

**Cause.** Firefox nominates every candidate pair with its first check. The check over TCP comes a round trip after the one over UDP, and the forwarder followed the last nomination. It then took the ICE-TCP bridge's address for a new address of the client, and announced that. A second interface or IP version has the same effect.

**Fix.** Among such nominations of one ICE generation, the forwarder keeps the candidate with the highest `PRIORITY`, as the browser does, and announces no change between them. A NAT's change keeps the priority, so it is still followed. A path counts only [once it has answered](firefox-keeps-one-way-path.md). Announcements compare the client's own IP address, so a change between UDP, TCP and the cluster's TURN servers causes none.

**Result.** On real processes at 80 ms, 3 joins and 3 drains caused 6 reconnections before, and none after. At 600 ms there was none, and the longest gap was 226 ms.

**Rejected.** Ignoring nominations while the selected path is fresh needs a timeout that fits no round trip: the check over TCP and the first DTLS packet arrive together.

**Test.** `nomination_test.go`.
