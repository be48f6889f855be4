# date-filter-wrong-at-midnight-transition

**Found by** the model tester `history`.

**How it showed.** In `America/Santiago`, `from` and `to` put one hour on the wrong date when daylight saving time starts.

**Cause.** For a midnight that is skipped or repeated, `time.Date` may use either offset.

**Fix.** A day starts at the first minute whose local date has reached it.

**Test.** `TestDateIncludesExactlyItsDayAtMidnightTransitions`: every day of seven years in seven zones.
