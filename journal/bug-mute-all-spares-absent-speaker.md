# mute-all-spares-absent-speaker

**Found by** the model testers `lessons` and `record`.

**How it showed.** A student with `allow_to_speak` was absent at `mute_all`, and returned with the microphone on.

**Cause.** The action visited only members.

**Fix.** A permission stores the version of the last `mute_all` before it, and is void under a later one.

**Rejected without a trial.** Rewriting the absent participants' records would enlarge one commit without a bound.

**Cost.** Not measured.

**Test.** `TestMuteAllRevokesPermissionOfAbsentParticipant`.
