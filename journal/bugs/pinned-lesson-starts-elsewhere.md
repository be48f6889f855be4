# pinned-lesson-starts-elsewhere

**Found by** the model tester `overflow`.

**How it showed.** After a wait in the lobby, the first member of a pinned meeting was admitted in another zone.

**Cause.** The pin applied only to the creation of the assignment.

**Fix.** The assignment stores the pin, and an extension for the first member searches only that zone.

**Cost.** That member is refused while the zone is full.

**Test.** `TestFirstMemberOfPinnedMeetingStaysInItsZone`.
