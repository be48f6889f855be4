# departed-members-pause-class

**Found by** the model tester `t-failover`, as a regression of the fix of zone-partition-splits-class.

**How it showed.** Three of five members closed their tabs. A partition of 2.9 s, 5 s later, froze the other two.

**Cause.** The forwarder counted a client against the meeting's quorum however long before the partition it had stopped answering.

**Fix.** Partial. A client no longer counts once it has left media unanswered for the time that the detection of a partition takes, 2 s by default, without one being detected. The tester's script shows no freeze.

**Cost.** By reading, if most of a class loses its path over 2 s before the zone is marked, the others are a second group until the zone lease ends, as before the first fix.

**Open.** Clients that close within those 2 s, or during the partition, still pause the others: for 3.8 s, when the other zones' controllers were killed 1 s later. A closed client sends the forwarder nothing, like one that is cut off. The end of its WebSocket was rejected as evidence, because a client that resumes in another zone closes it too. The pause stays, because two groups that do not know of each other are worse.

**Test.** `TestClientsThatDepartedBeforeAPartitionPauseNoMeeting`, `TestClientsLostWithAPartitionCountUntilItEnds`. `TestClientsThatCloseJustBeforeAPartitionPauseNoMeeting` is expected to fail.
