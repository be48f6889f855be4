# reconnection-waits-behind-newcomers

- **Found by** a model developer who traced the [school hours above the capacity](overload-freezes.md#school-hours-on-real-processes).
- **Symptom:** during a join storm at twice the capacity, a member who had to reconnect was refused up to 13 times in a row. Its roster was 6 to 22 s late (check 3).
- **Cause:** a gateway refuses connections before their TLS handshake, where a member looked like one of thousands of newcomers.
- **Fix:** the gateway issues a TLS 1.3 session ticket that names the connection, and resumes no session. A ticket is valid once, from the join until `member_timeout` after its connection. When a connection has waited for 300 ms, the gate peeks at its ClientHello, and serves it first if that has a valid ticket. The Go client and the load generator now keep tickets.
- **Browsers** need no change. Against the gateway's TLS configuration, Chromium and Firefox each presented the previous WebSocket's ticket in 3 of 3 further connections. Safari is untested.
- **Options that were not built:** the source address changes with a NAT's rebinding, and a school's newcomers share it. A browser cannot set an ALPN protocol. A second port or host name needs every school's firewall to change.
- **Cost:** a ticket in each handshake, and one system call for each connection that waits for 300 ms.
- **Limit:** a ticket helps only at the gateway that issued it, on Linux, and without a proxy that terminates TLS. That covers a changed address that the forwarder reports, and a changed owner. A member who leaves a silent gateway still competes with the newcomers, and so does a browser that has used its ticket for a download.
- **Tests:** `TestCongestedGateServesReconnectionsBeforeNewerConnections`, `TestClientHelloHasTheTicketOfTheClientsLastConnection`, `TestTicketOutlastsItsConnectionByTheRetention`.
