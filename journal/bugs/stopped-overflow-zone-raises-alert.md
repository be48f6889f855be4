# stopped-overflow-zone-raises-alert

**Found by** the model tester `tester-operator`.

**How it showed.** A real Prometheus fired a critical alert for as long as an overflow zone was stopped.

**Cause.** Two rules counted a zone's controllers whatever its state.

**Fix.** They omit a zone that should take no meetings and has no load.

**Test.** "a stopped overflow zone raises no alert" in `deploy/prometheus/alerts_test.yml`.
