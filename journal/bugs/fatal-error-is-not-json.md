# fatal-error-is-not-json

**Found by** the model tester `tester-operator`.

**How it showed.** A node's last log line was plain text.

**Cause.** `main` printed the errors of nodes and of commands alike.

**Fix.** A node logs its fatal error as `node stops`.

**Test.** `TestFatalErrorOfNodeIsOneJSONObject`.
