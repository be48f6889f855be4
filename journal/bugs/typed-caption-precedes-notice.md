# typed-caption-precedes-notice

**Found by** the model tester `clients-9`, as a lead. A test of the owner gateway shows it.

**How it shows.** A student's client has not confirmed the recording's notice. A teacher or the API types a caption with that student as its speaker, and the recording stores it.

**Cause.** Only the recorder checked the confirmations, and only for media. A caption's `roster_version` proves the notice of its sender, who need not be the speaker.

**Fix.** The owner passes the speaker's last confirmed notice with the request. A period that started after that notice and after the speaker's join does not have the caption.

**Rejected.** Requiring the current recorder's notice would drop captions after each replacement of the recorder or the owner, until the speaker has confirmed again.

**Limit.** Confirmations were only in the owner's memory, and are now [stored for a new owner](takeover-assumes-notice.md).

**Cost.** None in the formats. Speed was not measured.

**Test.** `TestTypedCaptionIsRecordedOnlyAfterItsSpeakerHasTheNotice`.
