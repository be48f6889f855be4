# dashboard-shows-false-state

**Found by** two model testers who used the pages.

**How it showed.** A token without the scope left an empty page that advised `--scope fleet`. A screen was shown as degraded.

**Cause.** Only status 401 counted as a refusal, and a screen has only layer 0.

**Fix.** 403 shows the form too, a refused read advises `--scope read`, and a screen has its own label.

**Cost.** None.

**Test.** `web/test/dashboard.test.js`.
