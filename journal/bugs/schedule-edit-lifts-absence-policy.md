# schedule-edit-lifts-absence-policy

**Found by** the model tester `lessons`.

**How it showed.** The teacher set the absence policy `end`. An added ban in the schedule restored its `mute`.

**Cause.** Each edit repeated the whole policy. That also repeated `mute_all` and bans that the teacher had lifted.

**Fix.** The lesson stores digests of the applied actions, and an edit applies only new ones. A weaker absence policy is not applied.

**Cost.** The head grows by 8 bytes per action of the policy. Not measured.

**Test.** `TestEditLiftsNoRestriction`, `TestEditAndMoveRepeatNoRestriction`.
