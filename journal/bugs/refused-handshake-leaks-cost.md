# refused-handshake-leaks-cost

- **Found by** a model, by reading the fix of [reconnection-loses-reservation](reconnection-loses-reservation.md), which had caused it. It was shown only in a unit test.
- **Symptom:** a member with a retained reservation was refused as a join, because over 1 s of handshakes was queued. It lost the reservation, and its cost stayed committed until the forwarder's restart.
- **Cause:** `reserveTransport` converted the reservation into the transport's cost before `AdmitHandshake`, and did not undo that after a refusal.
- **Fix:** it converts the reservation after the admission. No cost.
- **Test:** `TestRefusedHandshakeLeavesRetainedReservationUnchanged`.
