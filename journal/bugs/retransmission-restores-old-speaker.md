# retransmission-restores-old-speaker

**Found by** the model tester `forwarder`. It was listed as freezes-after-gateway-outage, without a cause.

**How it showed.** After an outage of all gateways, 2 to 12 of 240 viewers on lossy links showed the previous speaker until the next change.

**Cause.** A retransmission had the slot's current mark of a selected camera, not that of its first transmission. A client then saw an unselected packet before selected ones, took those for a new selection, and replaced the gateway's newer speaker. Both clients did the same if the first packets of a selection merely arrived after the gateway's message.

**Fix.** The forwarder stores the mark with each sent packet. When a selection ends, the Go client and the browser client return to the gateway's last speaker.

**Cost.** None.

**Test.** `TestRetransmissionKeepsTheSourceIDOfItsFirstTransmission`, `TestSelectionThatArrivesAfterTheGatewaysSpeakerEndsWithThatSpeaker`, `gateway_outage.test.js`.
