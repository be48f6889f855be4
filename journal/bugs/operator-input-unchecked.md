# Invalid settings were accepted, and a rotation reset file permissions

**Found by:** the model tester `operator`.

**Symptom:** `gateway_duration: -1s` and `egress_limit_mbps: .inf` were accepted. A key with group 1234 and mode 0640 became group 0 and 0600.

**Cause:** Two checks were missing, and a replaced file got only the owner of the old one.

**Fix:** Both values are refused by name. A replaced file keeps its mode, and its group if that has any permission. A key without a value still selects the default.

**Cost:** None.

**Test:** `TestParseNamesCauseOfError`, `TestRotationKeepsGroupAccess`.
