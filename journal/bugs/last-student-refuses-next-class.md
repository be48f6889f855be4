# last-student-refuses-next-class

**Found by** the model tester `tester-second`.

**How it showed.** Under the absence policy `end`, a teacher left before the last student, and the next class in the lobby got `meeting_ended`.

**Cause.** The policy's `end` refused every wait.

**Fix.** While the next lesson is imminent, it refuses none. An explicit `end` still does.

**Failed attempts.** `LobbyEntry.ScheduleStartUnixMs` was rejected as the criterion: it is zero for a schedule with `open_without_teacher`.

**Cost.** A latecomer of the ended lesson also keeps waiting. Not measured.

**Test.** `TestAbsenceEndBesideLastStudentKeepsNextClassWaiting`.
