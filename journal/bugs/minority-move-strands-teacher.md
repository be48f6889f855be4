# minority-move-strands-teacher

**Found by** the model tester `t-failover`, as a regression of the first fix of unconnected-minority-stays.

**How it showed.** One student lost UDP. The class moved to a zone that its teacher did not reach, and nobody had the teacher's video again.

**Cause.** The trial of another forwarder ended every member's working transport.

**Fix.** Nobody with media moves. The leader adds a **fallback** forwarder, which the owner gives only to members whose last transport did not connect. Placement ignores it when it selects a successor, consolidation only releases it while it is empty, and failed handshakes on it make no forwarder unreachable. The stored assignment has one additive field, `is_fallback`. By reading, earlier releases see an ordinary forwarder with an allotment of 1 kbps, and an earlier leader may consolidate the class onto it.

Cancelling a failed move was rejected: the old transport stops before the client tries its successor, so the teacher would still freeze.

**Cost.** The meeting spans two forwarders, so it has a relay, is not balanced, and a mute waits for both. A member who reached only the fallback had video after 20.8 s. A partition of the fallback's zone for 2.9 s, and its kill, froze nobody else. A lasting partition between just the two forwarders fenced the first, with a freeze of 0.4 s (one or two runs each).

Beside gateways or forwarders of `476af7e`, nobody froze either (three runs). Two firewalled students made the idle fallbacks of that release fail `/readyz`, one after the other.

**Test.** `TestUnconnectedMemberGetsAFallbackAndMovesNobodyElse` and the others in its file, `TestFallbackTakesOnlyMembersWhoHaveTriedTheOtherForwarders`, `TestUnconnectedMembersDoNotMakeTheirFallbackUnreachable`. The tester's script shows no freeze.
