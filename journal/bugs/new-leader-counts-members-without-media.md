# new-leader-counts-members-without-media

**Found by** the model tester `core-6`, as a lead. Open.

**How it shows.** A lost zone has the global leader and a class of which at least half has no media. The others freeze for 4.6 to 5.0 s instead of 2.4 s, until the zone's lease ends. The meeting page always has media, so this takes custom clients.

**Cause.** A meeting leaves early once most members with media report silence. [Their number](zone-loss-counts-members-without-media.md) comes from the lost forwarder's reports, which only the lost leader had.

**Not attempted.** The owner could store that number beside the member count. A roster records `HasMedia` only at the join, so it would first have to record each later offer: too low a number would let a minority split a class in a partition.

**Test.** `TestNewLeaderOmitsMembersWithoutMediaFromTheMajority` is an expected failure.
