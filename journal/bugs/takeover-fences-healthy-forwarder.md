# takeover-fences-healthy-forwarder

**Found by** a model's review of the journal, which had it as a cost of [mute-unenforced-without-bound](mute-unenforced-without-bound.md).

**How it showed.** After a takeover while no gateway reached a meeting's forwarder, that forwarder was fenced and all its classes stopped, although no mute was pending.

**Cause.** The store did not record which restrictions the forwarders had confirmed, so a new owner assumed a pending one.

**Fix.** A commit that may restrict media sets a flag in the roster's head. After the forwarders' confirmation, the next commit clears it, or one of its own after 5 s. A new owner reports an unenforced restriction only if the flag is set.

**Failed attempt.** A commit directly after each confirmation sent every member one more delta per mute, which two tests count.

**Cost.** One field, and at most one commit per 5 s. A takeover within those 5 s still assumes a pending mute.

**Test.** `TestTakeoverReportsOnlyAnUnconfirmedRestrictionAsUnenforced`.
