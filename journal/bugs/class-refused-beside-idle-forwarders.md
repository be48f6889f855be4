# class-refused-beside-idle-forwarders

**Found by** an [intermittent test](../reviews/recording.md#an-intermittent-setup). The model tester `verify-overload-3` showed it on real processes.

**How it showed.** Four forwarders had an egress limit of 8 Mbps, and a member reserved 4 Mbps. A class's second member got `overloaded` for the 15 s of the run, while three forwarders were idle. So did a gallery of 25 at 15 Mbps. Forwarders with capacity for two members or more were all used.

**Cause.** Such a forwarder has no reserve for a relay, so a class may span it only once it fills 60% of it. One member filled less, and two did not fit.

**Fix.** A class may also span if one more member of its mean cost would fill a forwarder. With the default reserve, that changes nothing from three members on. Both runs now use all four forwarders.

**Cost.** A relay on such a forwarder can exceed its share of the reserve, as it already could above 60%.

**Test.** `TestMeetingSpansForwardersThatHaveCapacityForOneMember`.
