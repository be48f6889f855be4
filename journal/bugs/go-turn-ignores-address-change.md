# go-turn-ignores-address-change

**Found by** the model tester `sdk`.

**How it showed.** After a change of its address, a Go client on TURN had no media for 941 s.

**Cause.** Its allocations' TCP connections were silent but open, and only missing ones were opened.

**Fix.** When a connectivity check is repeated, the client sends each TURN server a binding request, and closes an allocation on which nothing arrives for 1 s.

**Rejected.** Closing the allocation of each silent route, which a forwarder's crash would trigger too.

**Cost.** A downlink that stalls for over 1 s costs a new allocation.

**Test.** `TestRelayedMediaResumesAfterFirewallLosesItsState`.
