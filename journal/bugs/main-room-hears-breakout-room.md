# main-room-hears-breakout-room

**Found by** the model tester `forwarder`.

**How it showed.** In a class on two event loops, the teacher spoke, muted, entered a breakout room and unmuted. A student on the other loop who then entered the main room got all 500 of the teacher's next audio frames.

**Cause.** A loop deletes a muted source, but the room's speaker selector keeps its ID until the next audio packet of that room. A change of rooms removed only existing sources from the selectors. The audio slots were bound to the selector's IDs without a comparison of rooms.

**Fix.** A change of rooms removes the moved members' IDs from every selector. Independently, each first transmission, retransmission, copy and audio repair compares the source's room with the session's.

**Cost.** One comparison of two pointers per packet. Not measured.

**Test.** `TestMainRoomDoesNotHearSpeakerWhoMovedWhileMuted`, `TestSlotSendsNothingOfAnotherRoomWhateverBoundIt`.
