# documented-disk-raises-alert

**Found by** the model tester `tester-operator`.

**How it showed.** An empty store on the documented 20 GiB raised the alert that asks for 20 GiB.

**Cause.** The rule required all 20 GiB to be usable, which the file system and the log prevent.

**Fix.** The rule tests what its summary states: room for a full store and its copy, with the 1 GiB of the critical rule.

**Test.** "an empty store on a formatted disk of 20 GiB raises no alert" in `deploy/prometheus/alerts_test.yml`.
