# repeated-create-needs-no-teacher

**Found by** the model tester `verify-pages-2`. It is a regression of [platform-parameters-ignored](platform-parameters-ignored.md).

**How it showed.** A repeated `create` added `guestPolicy=ASK_MODERATOR`. A student with `guest=false` then entered although no teacher was present.

**Cause.** The repetition added the lobby, but kept `open_without_teacher` of the first `create`. The lobby hid that until a token could skip it.

**Fix.** A repetition that names a restrictive `guestPolicy` also clears `open_without_teacher`.

**Cost.** None.

**Test.** `HoldOnlyGuestsInLobby/WithoutTeacherAfterRepeatedCreate` in `internal/gateway/bigbluebutton_parameters_test.go`.
