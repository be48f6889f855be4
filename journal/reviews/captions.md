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

## Stored notices, earlier periods and clock offsets

The same tester read these later changes. It did not write them.

| File | Change | Verdict |
|---|---|---|
| `internal/gateway/meeting/recording_notice_test.go` | The expected failure of a takeover is a passing test | Accepted, and stricter. It still excludes the speaker without the notice, and now requires the captions of two who have it |
| `internal/roster/recorded_period_test.go` | The test of 8 resumes has 20 | Accepted, and stricter. It also checks the pauses, the scope and a takeover |
| `internal/roster/recorded_period_test.go` | The expected failure of a slow successor is a passing test and two expected failures | Accepted. The old test gave the successor no offset, which a gateway now has. The case without a common leader keeps its outcome as an expected failure |

Removing each of these made a new test fail: the earlier periods, the stored notices, the clock offset, and the scheduling of a late caption. The new tests use a fixed or virtual time, or margins of a minute or more.

On real processes:

- After 10 resumes, late captions were recorded or omitted correctly across `shard add`, and across a rollback of the gateway to e29937d4 and back. A restore showed [restore-assumes-notice](../bugs/restore-assumes-notice.md), and a clock step [leader-clock-step-drops-caption](../bugs/leader-clock-step-drops-caption.md).
- A late caption brought back no deleted recording and no erased caption, and kept the publication and metadata. It makes a failed recording ready, because a caption counts as its content.
- 2,500 members confirmed a notice over 6 s, in about 200 more commits. No join or moderation was refused. Their medians were 52 to 68 ms, against 9 ms before the start, and 16 to 183 ms with 792946de. The machine was overloaded, so these times show no difference between the builds.
