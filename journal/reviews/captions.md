# Changed tests of captions since e29937d4

The model tester `verify-captions` read the change. It did not write it.

| File | Change | Verdict |
|---|---|---|
| `internal/roster/captions_test.go` | `TestCaptionNeedsAReaderWhoWasPresentAtTheStartOfItsSpeech` calls `BeginCommit` right after the takeover | Accepted. A gateway does that in its first batch, and the assertions are unchanged. The old form also showed that a caption without versions reaches the members who entered last when its speech began before the load. That no longer holds, on real processes either: it is the recorded cost of [faster-clock-leaks-caption](../bugs/faster-clock-leaks-caption.md), and `TestCaptionOfSpeechBeforeEntryIsWithheldAfterTakeoverByFastClock` covers the case |

Removing each of these made a new Go test fail: the end version, the earlier periods, the versions across a takeover, the limit to the load's time, and the speaker's notice.

## On real processes

Chromium, an S3 mock and PostgreSQL. The page, the API and three builds of the browser SDK sent 65 captions of recorded speech and 24 of pauses or a breakout room, through a join, an owner's crash and a resume. None of the 24 was published.

Four of the 65 were missing. The SDK of e29937d4, which was never released, gives a caption the version of its sending by default, so recorded speech that it sends after a pause is omitted. The SDK of b5090c41 sends no version, and lost none.

A running and a paused recording of e29937d4 and of b5090c41 each continued with captions after the upgrade.
