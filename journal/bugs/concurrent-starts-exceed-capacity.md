# concurrent-starts-exceed-capacity

**Found by** the model tester `operator`.

**How it showed.** 30 lessons started a recording at once beside one recorder with the capacity 10. All were acknowledged, and 20 stored nothing and had no event.

**Cause.** A start only read the recorders' load, and its placement followed the commit.

**Fix.** A start reserves capacity at the global leader, until its placement or for 2 s. A recording that still gets no recorder ends as `failed` ([losses-are-unmarked](losses-are-unmarked.md)).

**Cost.** A start that the roster refuses, or that changes nothing, holds one recording's capacity for 2 s.

**Test.** `TestConcurrentStartsDoNotExceedTheCapacity`.
