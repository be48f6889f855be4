# new-leader-counts-members-without-media

**Found by** the model tester `core-6`, as a lead.

**How it showed.** A lost zone had the global leader and a class of which at least half had no media. The others froze for 4.6 to 5.0 s instead of 2.4 s, until the zone's lease ended. The meeting page always has media, so this takes custom clients.

**Cause.** A meeting leaves early once most members with media report silence. [Their number](zone-loss-counts-members-without-media.md) came from the lost forwarder's reports, which only the lost leader had.

**Fix.** The assignment stores each forwarder's number of members without media, if they are at least as many as the others. The leader commits it after a load report in which it has fallen, or has grown so far that all members with media are no majority. A new leader uses it until the first report.

**Rejected.** A count from the owner, beside the member count: a roster records `HasMedia` only at the join, so each later offer would need a commit.

**Cost.** One lookup per meeting and load report. Such a class has up to one further assignment per report while members without media leave; other meetings have none. The freeze was not measured again.

**Tests.** `TestNewLeaderOmitsMembersWithoutMediaFromTheMajority`, `TestNewLeaderCountsMembersWhoHaveStartedMedia`, `TestSignalingOnlyCountIsWrittenOnlyIfItDecidesTheMajority`.
