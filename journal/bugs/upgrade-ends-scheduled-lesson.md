# upgrade-ends-scheduled-lesson

**Found by** the model tester `operator`.

**How it showed.** A scheduled class without a teacher got `meeting_ended` when an upgraded gateway took it over, and lost its bans.

**Cause.** A migrated lesson had no schedule, so its own looked like the next one.

**Fix.** The new owner's first commit binds it to the last schedule that has started, or to one that it was opened for.

**Failed attempt.** The first version wrote the migrated head only with another change. A test showed that the next period could then become the lesson's own schedule.

**Cost.** Not measured.

**Test.** `TestLessonOfFirstReleaseKeepsRunningUnderItsSchedule`.
