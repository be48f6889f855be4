# takeover-prolongs-wait-after-end

**Found by** a model developer, while fixing takeover-restarts-lesson-timeout.

**How it showed.** If somebody has waited in the lobby, a change of the owner gateway restarts the 10 minutes for which students wait after `end`.

**Cause.** If the roster has a lobby entry, a new owner counts the wait from its own start.

**Fix.** Open, not attempted.

**Test.** `TestNewOwnerContinuesWaitAfterEndDespiteLobbyEntry`, expected to fail.
