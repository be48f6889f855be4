# mute-all-spares-absent-speaker

**Found by** the model testers `lessons` and `record`.

**How it showed.** A student with `allow_to_speak` was absent at `mute_all`, and returned with the microphone on.

**Cause.** The action visited only members.

**Fix.** The permission in an absent participant's record is void if that record is older than the last `mute_all`.

**Rejected without a trial.** Rewriting the absent participants' records would enlarge one commit without a bound.

**Cost.** Not measured.

**Test.** `TestMuteAllRevokesPermissionOfAbsentParticipant`.
