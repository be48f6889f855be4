# recorded-without-notice

**Found by** the model testers `recording`, `sdk` and `pages`.

**How it showed.** `/check-token` omitted a running recording, a pause or a stop, or gave another lesson's scope. A student with a stalled WebSocket was recorded without an indicator. The page skipped the notice after a change of the lesson, hid the indicator under an owner without the key `recording`, and claimed to record breakout rooms.

**Cause.** The notice came from the recorders' polls and from a schedule cached for 30 s, and an error read as "not recorded". Nothing tied storing to a client's knowledge.

**Fix.**

- `/check-token` asks the owner of the token's lesson, and reads the policy only for a lesson without a roster. An error answers `record_unknown`, with the scope `everyone` for programs that do not know that field.
- When a recorder joins, the members within the scope get `recording_notice` with that roster, and send it back. The recorder stores nothing of those who have not, and a forwarder replays it no picture from before its subscription. Later members need none, because `joined` precedes their media.
- A page whose new session finds a recording that it had not announced stops its devices before they can send. That one check covers a change of lesson, a redirected lobby, a rejoin and a start between the notice and the click.
- The indicator follows the roster's status and the member's room. The player explains 10 s or more without any source.

**Rejected and wrong guesses.** Confirmations in the roster would write one record and one delta entry per member of an assembly; the owner's memory suffices, since the recorder keeps what it has learned and a new owner asks again. Requiring a confirmation from every client would silently omit those built for b5090c41, so they count as told once the notice is sent. The first version stored up to 1.8 s of a screen from before the confirmation, because a subscription started at the last keyframe. A second check at the Join button would have left the other ways in.

**Cost.** A recorder's session lacks one round trip of each member's media at its start. Each check costs a batched lookup and a call of the owner, and before the lesson a list of its schedules, of which a gateway runs 16 at once; the leader's load from that was not measured. Three optional protocol fields.

**Test.** `TestTokenCheckDescribesTheRosterOfTheTokensLesson`, `TestMemberIsNotRecordedWhileTheNoticeCannotReachIt`, `TestRecorderLearnsWhoHasNotConfirmedTheNotice`, `TestRecorderGetsNoPictureFromBeforeItsSubscription`, `TestNothingOfAMemberIsCapturedBeforeItsConfirmation`, `web/test/recording_notice.test.js`.
