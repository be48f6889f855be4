# unreached-forwarders-never-expire

- **Found by** the model tester `t-record`. The fix of one-client-refutes-outage had caused it.
- **Symptom:** two students without a media path made their meeting try all three forwarders, and left. It then grew to 76% of one forwarder beside two idle ones, and stayed frozen in a later outage.
- **Cause:** the tried forwarders were excluded from all of the meeting's spreads and planned moves, for its life, also if the members were at fault.
- **Fix:** the list steers only the search itself, until a member connects to a forwarder that is not in it. 30 s after the last report, a new outage or a placement that finds no other forwarder with a margin clears it.
- **Rejected:** a plain timeout. An assembly that enters within it would stay concentrated, and balancing would later return a class to a forwarder that it cannot reach.
- **Cost:** a meeting can return to a forwarder that is still unreachable, and leaves it again after 10 s. Not measured.
- **Tests:** `TestLaterOutageTriesEveryForwarderAgain`, `TestMembersWithoutMediaPathKeepNoMeetingOnAStarvedForwarder`, `TestAssemblyAvoidsOnlyAForwarderWithARecentConfirmedFault`.
