# faster-clock-leaks-caption

**Found by** the model testers `core-9` and `clients-9`, the second as fast-clock-shifts-caption-audience.

**How it showed.** A student joined during an utterance, and a gateway with a faster clock took over. The student got the caption.

**Cause.** The speech was dated by the successor's clock, and the join by its predecessor's. Stored times reveal only [a slower successor](slow-clock-shifts-caption-audience.md): a faster one looks like a long takeover.

**Fix.** If the caption's `roster_version` is that of a previous owner, a reader's join and last move must be within that version. The caption stores it for later owners. The SDKs' default was the version at the time of sending, and is now [that of the speech's start](paused-speech-is-captioned.md). For a caption without a version whose speech began before the load, the owner assumes the fastest possible clock: the latest stored join, move or chat message counts as simultaneous with the load.

**Rejected.** Comparing versions also under one owner would withhold captions from a newcomer whenever the speaker's roster lags, although one clock dates both.

**Cost.** One stored field per caption. With equal clocks too, a caption without a version whose speech began N seconds before the load is withheld from the members who entered within N seconds of the latest stored time. The history and the recording have it. Speed was not measured.

**Tests.** `TestCaptionOfSpeechBeforeEntryIsWithheldAfterTakeoverByFastClock`, `TestCaptionDatedByPreviousFastClockIsWithheldFromLaterMember`. `TestCaptionNeedsAReaderWhoWasPresentAtTheStartOfItsSpeech` now lets its new owner read the clock at the load, as a gateway does; its assertions are unchanged.
