# deleted-lesson-misroutes-joins

**Found by** the lesson model, in 2 of 5,000 seeds.

**How it showed.** After the last member of a deleted lesson had left, its lobby moved to a lesson that was open for under a second. After the `end` of a meeting's last deleted lesson, a resume without `lesson_id` got `session_ended` instead of `meeting_ended`.

**Cause.** The owner redirected by a timetable from which the leader was about to remove its lesson. The owner of an unscheduled lesson without schedules took every such resume, although a removed lesson may still have a roster.

**Fix.** The lobby waits for that removal. Every owner takes such a resume only if its roster knows the session, and otherwise the leader searches the meeting's lessons.

**Cost.** The resume of an unknown session without `lesson_id` needs the global leader.

**Test.** Seeds 9303473 and 9304198 of `TestLessonsMatchModelUnderFaults`.
