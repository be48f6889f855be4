# One corrupt object blocked the playback of a lesson for good

**Found by** a model's review of the access logs. A test then reproduced it.

**How it showed.** An object in `publications-ID` was corrupt. Every link of that lesson got 503, and so did every change of `published`.

**Cause.** Any unreadable entry failed the read of the log, although the database had its command.

**Fix.** An entry's name has its version. An unreadable entry is ignored if the database has that version, or if a later readable entry covers the recording. Otherwise it may be a lost unpublication, so the link gets 503 until `published` is set again. An entry whose content contradicts its path counts as unreadable.

**Cost.** One query per unreadable entry and request.

**Test.** `TestUnreadablePublicationBlocksPlaybackOnlyWhileItsEffectIsUnknown`.
