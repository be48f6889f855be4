# guest-false-evades-ban

**Found by** the model tester `verify-pages-2`. It is a regression of [platform-parameters-ignored](platform-parameters-ignored.md).

**How it showed.** A lesson had `guestPolicy=ASK_MODERATOR`. A banned student opened the same join URL, which had `guest=false` and no `userID`, and entered at once.

**Cause.** Each such request gets a new participant ID, so no removal applies to it, and its token skipped the lobby.

**Fix.** Only a join with a `userID` skips the lobby.

**Cost.** A platform that sends no `userID` has all its students wait, as in the released version.

**Test.** `HoldOnlyGuestsInLobby/WithTeacher` in `internal/gateway/bigbluebutton_parameters_test.go`.
