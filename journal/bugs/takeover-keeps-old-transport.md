# takeover-keeps-old-transport

**Found by** the model tester `tester-core`.

**How it showed.** After the owner was killed during a drain, the old forwarder kept sending, and the drain lasted 60 s.

**Cause.** The new owner recovered both transports, and gave the replaced one no timeout.

**Fix.** It releases that one 2 s after the takeover.

**Failed attempts.** With 4 s, the old session could start to send again before its release.

**Cost.** Not measured.

**Test.** `TestNewOwnerReleasesTheReplacedTransportOfAnUnfinishedMove`.
