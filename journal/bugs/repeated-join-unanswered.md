# repeated-join-unanswered

**Fixed.**

**How it showed.** While a new owner could not load its roster, 20 Go clients waited 4.6 to 6.1 s for any answer, instead of 2.5 s.

**Cause.** Each repetition of a join restarted the timeout of its refusal.

**Fix.** The timeout counts from the first arrival. The same clients now wait at most 2.6 s.

**Test.** `TestRepeatedJoinDoesNotPostponeItsRefusal`.
