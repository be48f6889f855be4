# end-drops-ban-that-policy-repeats

**Found by** a model, by reading.

**How it showed.** In a unit test, a student whom the API and the policy had banned from a lesson that began early joined after its `end` and an edit of the policy.

**Cause.** That `end` dropped the ban of everybody whom the policy named.

**Fix.** A record marks a ban that only a policy has imposed, and `end` drops only those. The lesson model had the same mistake.

**Cost.** One more field in a participant's record. A ban without it is kept.

**Test.** `TestEndOfUnusedLessonKeepsAPIBanThatItsPolicyRepeats`.
