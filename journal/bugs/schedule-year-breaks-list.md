# schedule-year-breaks-list

**Found by** the model testers `connectors` and `lessons`.

**How it showed.** One start of `9999-12-31T23:59:59-05:00` made every unrestricted list 503.

**Cause.** In UTC that is the year 10000, which RFC 3339 cannot express.

**Fix.** Such a start is refused. One that is already stored is listed with a western offset, so that it can be deleted.

**Test.** `TestStartInYear10000BreaksNoList`.
