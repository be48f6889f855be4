# suspension-at-publisher-outage

**Found by** a model developer's sweep of `simulate scenarios/unstable-links.yaml --packets --scale 0.5`.

**Symptom.** Check 9 reported a suspended reference tile on a full link: for 0.7 to 1.5 s on seeds 3002, 3005, 3017 and 3018, and for 4.5 s on 1014.

**Cause.** The checker was wrong. In each case the publisher of an earlier tile had a link outage.

- On the first four seeds, the reference gave that tile's bandwidth to the next tile at the instant of the outage. The forwarder releases a silent source's rate after 1.3 s, as documented, and then needs a keyframe. Every other capacity reduction has 2 s.
- On 1014 the publisher had recovered and its tile displaced the last one at a page change. The checker has a cause for that, but applied it to the previous page: a freeze starts at the capture of the last picture, here 19 ms before the change. The rule for a speaker without a link had the same mistake (seed 4047), and now also accepts an unsubscription before the first missing picture's deadline.

**Fix.** The cause "displaced tile" also counts an earlier tile whose publisher's uplink failed at most 2 s before the freeze ends. It also considers the tiles at the announcement of the suspension, if no picture was late by then. It still requires an announced suspension, a link whose 85% cannot carry both tiles, and no loaded forwarder. The freeze still counts against smoothness.

**Wrong guess.** The forwarder and the reference order the tiles alike.

**Cost.** Check 9 no longer reports these suspensions. The viewer still waits about 1.5 s for the tile. On the unused seeds 4001 to 4056, the old checker reports 2 suspensions and the new one none.

**Test.** `TestSuspensionAtStartOfEarlierTileOutageIsExplained`, `TestSuspensionAtTileChangeBesideRecoveredTileIsExplained` and `TestPicturesInFlightAtUnsubscriptionForUnheardSpeakerAreExplained`, with eight similar cases that remain violations.
