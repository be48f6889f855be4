# silent-student-camera-is-recorded

**Found by** the model tester `recording`.

**How it showed.** A student who had spoken once, 15 s before a recording of everyone, was on camera throughout with the microphone off.

**Cause.** The recorder took the current and previous speaker of any age for speaking.

**Fix.** A student's camera also needs an open microphone, and stored speech within the last 10 s.

**Cost.** A student who speaks again after 10 s costs a keyframe.

**Test.** `TestCameraOfAStudentIsCapturedOnlyAroundTheStudentsSpeech`. The fixture `storeLesson` now spotlights its silent student.
