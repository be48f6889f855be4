# repeated-join-skips-admission

**Found by** the model tester `access`.

**How it showed.** A student resumed an unknown session in a lesson that was not open, repeated `join` without a lesson on that connection, and entered without an admission.

**Cause.** A join that named no lesson was trusted to be in the open one, but only a connection's first join is routed.

**Fix.** That trust ends with the first answer, and never applies to a resume. Every other join is checked for the lesson that it enters.

**Cost.** A student whose join is refused for capacity until the next lesson opens waits in the lobby of the earlier one.

**Test.** `TestRepeatedJoinNeedsAdmissionToLessonThatIsNotOpen`.
