# upgrade-voids-speak-permission

**Found by** a model tester of the operator's tools, in the fix of [mute-all-spares-absent-speaker](mute-all-spares-absent-speaker.md).

**How it showed.** An upgraded gateway applied `mute_all`, and one of the previous release then `allow_to_speak`. After its upgrade and a rejoin, the microphone was `forbidden`.

**Cause.** The permission was dated by a new field, which that release does not write.

**Fix.** The field is gone. A permission is void if its record's store revision precedes the last `mute_all`.

**Cost.** Not measured.

**Test.** `TestPermissionFromEarlierReleaseOutlivesEarlierMuteAll`.
