# `Retry-After` hid the webhook's backlog

**Found by** the model tester `operator-7`.

**How it showed.** A receiver answered with `Retry-After: 3600`. The backlog's age stayed at its last value for that hour, so its alert could not fire.

**Cause.** Only a delivery step updated the gauges.

**Fix.** The sender updates them every second of a pause.

**Cost.** Those queries continue during a pause.

**Test.** `TestBacklogGaugesAdvanceDuringRetryAfter`.
