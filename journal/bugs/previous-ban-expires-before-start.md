# previous-ban-expires-before-start

**Found by** the model tester `t3-record`.

**How it showed.** A lesson began 14 minutes early and was empty for 10. It lost the previous lesson's ban, or its own `mute_all`, before its scheduled start.

**Cause.** Only a listed ban deferred the end of such a lesson.

**Fix.** Every setting, mute, permission, ban or chat message does.

**Cost.** More empty meetings stay until 10 minutes after their scheduled start. Not measured.

**Test.** `TestPreviousBanAndSettingOutlastEmptyMeetingBeforeItsStart`. The lesson model has the same rule.
