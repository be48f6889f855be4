# absence-skipped-for-last-member

**Found by** the model tester `lessons`.

**How it showed.** The students left, then the teacher. The students returned without a teacher, with their microphones on.

**Cause.** The policy was skipped in an empty roster, although the lesson continues for 10 minutes.

**Fix.** The head stores the teacher's absence. The policy applies when it begins, and when the policy changes during it.

**Cost.** Not measured.

**Test.** `TestAbsencePolicyAppliesWithoutOtherMembers`, `TestAbsencePolicyAppliesIfSetDuringAbsence`.
